# The deadline of a dispatcher's action

**Problem.** A shed that its client had abandoned at a paused node was sent 56 s after the click, over a later restore. A request can wait in three
places: in the socket of the node that serves it, on the way from there to an owner, and in the log of an owner that has lost its majority.

| Wait | Options | Choice |
|---|---|---|
| Before the serving node | The client's clock: a browser's can be wrong by any amount. The end of the connection: a machine that vanishes sends none. A pause detector: it misses a delay in the network | All three but the first. The console and the command line also read the node's clock, and send `expires_unix_ms` by that clock |
| Before the owner | A wall-clock deadline: nodes' clocks may differ and step. The owner's own monotonic clock, read first | The second. It costs one round trip, and gives up one more of the time that is left |
| In the log | A check when the entry is applied; a second entry that confirms the first; a majority's proof just before the proposal | The proof |

**The first wait cannot be bounded without the client.** In one history a client keeps a connection idle for a minute, and then sends an action. In another it sends the action at once, gives up, and a proxy or a network
delivers the bytes a minute later, before the closure. The node reads the same bytes at the same times, and must run the first. Requiring `expires_unix_ms` would refuse every request that the docs of 0.3.0 describe, inhibits included.
`HttpApiTest.anActionThatTheNetworkDelaysIsRefused` passes with that member, and is an expected failure without it.

**The last wait cannot be removed.** In one history an entry reaches a follower, the owner commits it, replies and crashes. In another the owner crashes
before it commits. The next owner has the same bytes, and must apply the entry because of the first. A second entry has the same two histories. So the proof only narrows
the window from the owner's lease to one round trip, and the reply is then `unknown`. That is safe in both: the entry precedes every later action in the log,
a release ends only the ids that it names, and a command expires by its `expiry_ms`.

An inhibit skips the proof. If it commits late it stops commands, whereas a refusal would let the rule act as soon as the majority returns.

**The event.** An inhibit goes to all partitions, and should be logged once. Naming one partition in the inhibit would delay the event while that partition is unreachable, and lose
it with that site. Instead, the first owner that answers gets the action and the event in one entry, and the others wait for it. After 700 ms without a reply the next one
gets the event too, so an action whose first partition fails at that moment can be logged twice, and never not at all.

**Cost.** One more round trip to each owner, and 20 ms for the end of a connection to be read. With an unreachable site, the reply takes 3.5 s plus the listings instead of 2.5 s.
For 1 s after a pause of over 6 s a node refuses actions. A client that closes its sending side before the reply gets `action_expired`.
