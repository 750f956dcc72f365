# A restart hid that former replicas had served after a move (followups-1)

Found by the followups tester, a model. Disks from before a move served during a cut, and their nodes restarted before the heal.
The readings were lost, and the status was healthy.

**Cause.** After a move, only a running owner reported that loss.

**Fix.** The epoch records when the site left its own nodes. A node that learns of the move also reports a later time in its file
`isolated-service`.

**Cost.** The reported interval starts at the move. After a move by an earlier release, that time is unknown, so any isolated
service is reported, and its start can be too late.

**Tests.** `FormerEpochTest.idleNodesThatServedFromDisksOfBeforeTheMoveAreReported`. On real processes,
`recovery/followups_1_former_owner_restarts.py` passes.

**Why it cannot be prevented.** Images from before the move equal the disks after a power loss at that moment, so the argument of
[known-7](known-7-isolated-former-nodes.md) and its expected failure apply.
