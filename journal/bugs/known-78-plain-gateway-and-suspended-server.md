# Two promises were weaker than the 2 s bound (known-78, known-84)

**Found** in the documentation, by a model that listed the recorded limits. A lost plain HTTP gateway shows only after 6 s, and a suspended
server understates ages.

**Cause.** A plain gateway sends nothing between readings. A server took its time from the monotonic clock, which stops during a suspension.

**Fix.** A suspension that the operating system knows of is fixed: `ContinuousClock` adds the boot clock's gain, so the node behaves as
after a pause. The other two cases have no fix.

A healthy gateway whose meters report every 5 s, and one that is lost just after a reading, send the same bytes for 5 s. A flag within 2 s
would mark the healthy one stale for 3 s of every 5. Only more messages tell them apart, and a gateway that sends those is a feed. No hold
rests on the frozen values.

A virtual machine whose clocks all stop reads the same clocks as one that ran on. Only a round trip to the owner for each read could tell,
and the machine can stop again between that reply and its own.

**Cost.** One reading of the wall clock every 5 ms, and one of `/proc/uptime` for each step of that clock.

**Test.** `ContinuousClockTest`, on scripted clocks; it fails if the gain is not added. No real machine was suspended.
`UndetectableDelayTest` has the two expected failures.
