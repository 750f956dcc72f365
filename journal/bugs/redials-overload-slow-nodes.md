# Redials kept slow nodes overloaded

**Found by** the exceptions in the flight recordings of 4 of 120 virtual servers, during `bench storm`.

**How it showed.** For 8 s after the first topology change, three of the four closed the oldest of their pending handshakes, two of them at the recorder's limit of events per second.
Opening and closing connections had a tenth of the samples, without the kernel's and the network's share.

**Cause.** The change made 375 gateways of each site dial each of its owners. A protocol repeats an open dial every 200 ms, in case a SYN was lost.
`TlsDialer` ran one handshake at a time, but each repetition still opened a TCP connection, and one more handshake started as soon as the first had finished.
`DialThrottle` allowed each gateway 40 of them a second.

**Fix.** A machine that has accepted a socket has lost no SYN. `PendingHandshakes` then gives that service one more socket a second, until the handshake ends.

**Tests.** `PendingHandshakesTest`, and `NettyLoopTest.redialsOfASlowNodeOpenNoSocketsUntilItAnswers`. The simulator has no sockets, and cannot find this kind of bug.

**Cost.** If the path fails in the middle of a handshake, the next dial is up to 1 s late, once. A second connection to the same service waits for the first one's handshake.
