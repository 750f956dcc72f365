# One partition without an owner stopped the standby copies of its whole site (standby-1)

A lead of the platform tester, a model, from the code. The simulator confirmed it.

**Cause.** A copy needed a new checkpoint of every partition.

**Fix.** A partition without a reachable owner keeps its previous checkpoint, and the others get new ones. The copy keeps the previous time, so the lag and
the reported loss stay true.

**Open.** If a topology change was in progress at the previous copy, or has edited one of the other partitions since, no copy is made until the owner
returns. A meter that has moved into the ownerless partition would be in neither checkpoint. The lag and the alert show this case. Also, what the ownerless partition
saved after its last checkpoint is not copied while it has no owner.

**Cost.** Both holders copy from the owners during the outage.

**Tests.** `StandbyFaultTest.aPartitionWithoutAnOwnerDoesNotStopTheCopiesOfTheOthers`. Expected to fail:
`theOtherPartitionsAreCopiedIfOneLosesItsOwnerRightAfterAnEdit`.
