# An abandoned recovery with a fast clock erased the other disks (followups-2)

Found by the followups tester, a model, in the fix of [peers-1](peers-1-abandoned-recovery.md). One of five nodes was force-recovered with its clock
ahead, and died. The other four saved 480 readings and lost power. The recovered node started first: 32 of 512 readings remained, and the status was healthy.
The script loses the same readings on a99bac65.

**Cause.** `GroupMetadata.hasContinuedAfter` compared the time of the group's latest commit with a recovery id from the recovered node's clock alone.
That comparison decided both the vote and the loss report.

**Failed attempt.** Since 5071c1e7 a recovery id in the voter's future gets no vote, which fixes a lead of 10 minutes. It fails with a lead of 30 s, if the others stop before
their clocks reach the id and start after it.

**Fix.** A recovery stores the position at which its source log ended, and every message carries that `RecoveryLineage`. A replica votes for a recovery
that does not lead yet only if the lineage includes its whole log. A clock can withhold that vote, and never grants it. Where the clocks favour the recovery
and the positions do not, both logs may have acknowledged writes, so neither side elects, and the status and `force-recover` name both choices.
A recovery that leads still replaces the other logs, as the operator ordered. Positions alone decide whether that is reported.

**Cost.** If a recovered node restarts before the others return, and needs the vote of one with a longer log, the group waits for the operator. The loss that
`force-recover` announced is now also reported, and must be acknowledged. Each message grows by 1 byte, and by about 20 for each of the last 8 recoveries.

**Limits.** A restarted replica cannot tell which entries of its last 2 s were committed. If the recovery lacks only those, the command's announcement is the only report.
[Independent recoveries and rollbacks](followups-lead-clocks-choose-history.md) have their own page.

**Regression.** In the script of peers-2, the catalog waited although the other logs had only a new leader's configuration, and the recovered node reported
"no response" about running peers. Configurations no longer count as missing entries. A voter now sends its refusal, so both sides name both choices.
With missing commands the wait remains: they were acknowledged either before the recovery, or after it by nodes that were cut off from a node with a fast clock, and the disks are the same.

**Tests.** In `ForcedRecoveryTest`: `operatorChoosesBetweenARecoveryWithAFastClockAndTheLogsThatItLacks`, `restartedRecoveryGetsTheVotesOfLogsThatAddOnlyConfigurations` and `repeatedRecoveryReportsALossOnlyIfItLacksCommittedEntries`.
`recovery/followups_2_abandoned_recovery_with_fast_clock.py` passes. Its `--elapsed` case was replaced: it expects the wait, empties and restarts the recovered node, and finds every reading on a healthy site.
