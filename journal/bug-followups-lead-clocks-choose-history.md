# Wrong clocks chose between two histories

The developer of followups-2, a model, read it in the code. The simulator confirmed it. It has no script.

## Independent forced recoveries

Node a was recovered with a fast clock, and stopped. Node b was then recovered, saved writes and stopped. Node a resumed with the other three, and erased b's log when b returned.

**Cause.** A leader replaced every log with a lower recovery id.

**Fix.** The lineage records whether the group has restarted since its recovery. If not, it has run throughout, so no other recovery can have followed with its
nodes stopped. Otherwise a node that starts with an unknown recovery keeps its log, and the status names both choices.

**Cost.** That node also waits if the clocks were right, until its directory is emptied.

**Limit.** Two recoveries that both run are two owners, as in [storage-2](bug-storage-2-second-owner-after-recovery.md). Their first contact must end one. The ids decide, and the loss is reported.

**Test.** `ForcedRecoveryTest.restartedRecoveryWithAFastClockDoesNotReplaceALaterOne`.
