# A restarted owner refused a small move while its standby was unreachable

**Found by** a model that tested the [budget of moves](../move-budget.md). One meter with 140,000 readings could not move, although the standby lacked only one of them.

**Cause.** The time up to which the standby is complete was only in memory. After a restart, the export required the meter's whole history.

**Fix.** Each node writes that time to `standby-times` after every poll, with the site's epoch. A lag that comes from the file is at least the node's uptime, since the wall clock may have stepped.
A node with an empty disk still has no bound until the standby answers.

**Test.** `MoveAfterRestartTest.aRestartedOwnerKnowsWhatItsUnreachableStandbyHas`.

**Cost.** One small synced file per node every 8 s, in a cluster with several sites.
