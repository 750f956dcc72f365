# Former replicas elected an owner after a move (recovery-16, known-3)

Found by the simulator, and the recovery tester, a model. During a cut, a node that had missed the move, one with an old disk and an empty
one acknowledged a reading, which was then lost.

**Cause.** The empty node adopted the old map from its peers, and voted.

**Fix.** A node without a replica votes only after its process has compared maps with the standby site, and with the destination of a
pending move. With only that, 3 of 400 `site-loss` seeds hung: the host of a takeover waited for the lost site, its own standby.
`take-over-site --confirm` now ends that wait. One message was not enough (2 of 1,500 seeds), so it is repeated.

**Cost.** During a cut from the standby, an election that needs the vote of an empty disk waits for the heal or `cluster skip-verification`. A power loss is [an exception](takeovers-3-waits-without-way-out.md).

**Tests.** `FormerEpochTest.formerReplicasAndAnEmptyNodeElectNoOwnerAfterAMove`, `EpochStartTest.aHostWithALostDiskTakesOverItsOwnStandby`.
On real processes, `recovery/second_owner_after_move.py` passes.
