# Wrong clocks chose between two histories

The developer of followups-2, a model, read it in the code. The simulator confirmed it. It has no script.

## Independent forced recoveries

Node a was recovered with a fast clock, and stopped. Node b was then recovered, saved writes and stopped. Node a resumed with the other three, and erased b's log when b returned.

**Cause.** A leader replaced every log with a lower recovery id.

**Fix.** The lineage records whether the group has restarted since its recovery. If not, it has run throughout, so no other recovery can have followed with its
nodes stopped. Otherwise a node that starts with an unknown recovery keeps its log, and the status names both choices.

**Cost.** That node also waits if the clocks were right, until its directory is emptied.

**Limit.** Two recoveries that both run are two owners, as in [storage-2](storage-2-second-owner-after-recovery.md). Their first contact must end one. The ids decide, and the loss is reported.

**Test.** `ForcedRecoveryTest.restartedRecoveryWithAFastClockDoesNotReplaceALaterOne`.

## Rollbacks

A site restarted with fast clocks, was rolled back, and saved more writes. One disk from before the rollback then won the election, and no loss was reported.
With correct clocks that disk lost, but its loss was also unreported if it followed the disk's snapshot.

**Cause.** Terms alone ordered the histories. A restarted replica compared only its snapshot with the leader's entries, and a compacted log allows no comparison.

**Fix.** Configurations carry `LogGaps`: the positions that the log skipped at restarts. A voter whose recorded commit lies in a candidate's gap counts as empty for it,
so a history wins only with both the later term and a majority of the disks. A replica that joins a log with such a gap reports the loss.

**Cost.** Up to 300 bytes per configuration and vote request. If the clocks favour the single disk of three, the group stops until the operator empties it.

**Limits.** Most disks and the clocks can both favour the earlier history. Those disks equal the ones of a correctly timed rollback in the opposite direction, after which one old disk
must not stop the site. That loss is reported. The comparison misses a replica's last 2 s, and gaps older than 16 restarts.

**Tests.** In `RollbackTest`: both `diskOfALostHistoryWithFastClocks` tests and `lostCommitsAfterTheLastSnapshotAreReported`.
`mostDisksOfALostHistoryWithFastClocksDoNotReplaceTheLaterOne` is the expected failure of the first limit.
