# An unneeded spike restarted a hold after a change of owner (known-52)

**Found** in the documentation, by a model that listed the recorded limits. A meter froze at a spike, an owner changed within 6 s, and the `shed` was late.

**Cause.** Only the partitions' records show whether a frozen value was needed. They were read when the source turned held, and end with their owner.

**Fix.** A hold on a sum is scanned once a second. Each record then also gives the weight that later readings have confirmed. A sample whose condition that weight meets
cannot fail later, and is logged with an unlimited margin.

**Cost.** That scan, and a third value in each bucket of its reply.

**Open.** The hold still restarts once if the owner changes before the other meters' next readings, that scan and its log entry. The next owner cannot tell the spike from a steady load that
froze just before other meters rose, so it sends no command.

**A second fix, undone.** In 87ac5168, followers applied and recorded every entry during a hold on a sum. On real processes a hold of 15 s then shed after 15.7 s instead of 23.9 s.
But the overloads tester, a model, saw longer stale spells under load. With 201 new holds, 500,000 readings/s and three nodes on 8 cores, a region's highest feed age was 3.3, 2.9 and 2.2 s
with that commit, and 2.3, 2.6 and 1.7 s in simultaneous runs without it. A stale region at the start of an overload is worse than a rare late command.
The spell that remains coincides with the followers' CPU rising tenfold after `rules apply`; it was not traced further.

**Test.** `HoldRestartTest.anUnneededSpikeBeforeAChangeOfOwnerDoesNotRestartAHold` failed before the fix. `anUnneededSpikeJustBeforeAChangeOfOwnerDoesNotRestartAHold` is the expected failure.
