# `move-site` ended a drain (record-11, backups-12)

Found by the record and backups testers, both models. A drained node voted in every group after its site's return.

**Cause.** A new epoch cleared the draining nodes, and the drain of an idle node recorded nothing.

**Fix.** A hosted site lists its drained idle nodes, and a move keeps them.

**Cost.** None.

**Tests.** `HostedSiteTest.aDrainedNodeStaysDrainedAcrossAMoveAndItsReturn`. On real processes, `recovery/record_11_move_ends_drain.py`,
`recovery/backups_12_move_site_ends_drain.py` pass.
