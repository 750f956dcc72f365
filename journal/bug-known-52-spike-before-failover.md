# An unneeded spike restarted a hold after a change of owner (known-52)

**Found** in the documentation, by a model that listed the recorded limits. A meter froze at a spike, an owner changed within 6 s, and the `shed` was late.

**Cause.** Only the partitions' records show whether a frozen value was needed. They were read when the source turned held, and end with their owner.

**Fix.** A hold on a sum is scanned once a second. Each record then also gives the weight that later readings have confirmed. A sample whose condition that weight meets
cannot fail later, and is logged with an unlimited margin.

**Cost.** That scan, and a third value in each bucket of its reply.

**Open.** The hold still restarts once if the owner changes before the other meters' next readings, that scan and its log entry. The next owner cannot tell the spike from a steady load that
froze just before other meters rose, so it sends no command. Recording at every replica would close this; it was not tried.

**Test.** `HoldRestartTest.anUnneededSpikeBeforeAChangeOfOwnerDoesNotRestartAHold` failed before the fix. `anUnneededSpikeJustBeforeAChangeOfOwnerDoesNotRestartAHold` is the expected failure.
