# A partition that the map did not list sent commands

Found by the recovery tester, a model. A site was recovered on two nodes that had missed a split. The other three returned, and the new partition elected an owner,
which shed load. The next split reused its id.

**Cause.** A partition served whether or not the map listed it, and a recovered catalog continued with the next id that it knew.

**Fix.**

- `EpochGate` opens only if the map lists or reserves the partition on at least one of its voters.
- A catalog's forced recovery skips 1,024 to 2,047 ids.
- A group's first leader chooses a recovery id, so a group that is created again under its id replaces the former one's replicas.

**Cost.** The unlisted replicas stay on disk, because they may hold the only copy of their meters.

**Tests.** `PartitionCreatorTest.partitionThatARecoveredCatalogLacksDoesNotServeAndKeepsItsId`,
`RollbackTest.groupThatIsCreatedAgainReplacesAReplicaOfTheFormerOne`. `recovery/forced_recovery_orphan_partition.py` passes.
