# Open: an abandoned recovery with a fast clock erases the other disks (followups-2)

Found by the followups tester, a model, in the fix of [peers-1](bug-peers-1-abandoned-recovery.md). One of five nodes was force-recovered with its clock
ahead, and died. The other four saved 480 readings and lost power. The recovered node started first: 32 of 512 readings remained, and the status was healthy.
The script loses the same readings on a99bac65.

**Cause.** `GroupMetadata.hasContinuedAfter` compares the time of the group's latest commit with a recovery id from the recovered node's clock alone.
That comparison decides both the vote and the loss report.

**Attempt.** Since 5071c1e7 a recovery id in the voter's future gets no vote, which fixes a lead of 10 minutes. It fails with a lead of 30 s, if the others stop before
their clocks reach the id and start after it.

**Not tried.** Deciding by log positions instead of times: a voter whose commit index exceeds the position at which the recovery began could wait for the other
voters, and report a loss whenever it discards those entries.

**Test.** `.ci/reproductions/recovery/followups_2_abandoned_recovery_with_fast_clock.py` passes; with `--elapsed` it is an expected failure.
