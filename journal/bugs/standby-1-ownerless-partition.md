# One partition without an owner stopped the standby copies of its whole site (standby-1)

A lead of the platform tester, a model, from the code. The simulator confirmed it.

**Cause.** A copy needed a new checkpoint of every partition.

**Fix.** A partition without a reachable owner gets the committed state of its most advanced follower, or else keeps its previous checkpoint. The others get new ones,
if `PartialCapture` finds that the result has the published topology. The copy keeps the previous time, so the lag and the reported loss stay true: a follower may lack the last
acknowledged entries, or not know that they are committed.

**Open.** If a change has edited the ownerless partition since its checkpoint, and no running replica has that edit, only the unedited partitions are copied.
A meter that has moved into the ownerless partition would be in neither checkpoint. The lag and the alert show this case.

**Attempts.** Copying the edited partitions anyway lost the moved meter's whole state: it had 153 of 190 readings after the replay. Also archiving the exports within a site made
that count exact. It was not kept, because nothing ensures that the copy has those exports: the archive is bounded, and is not renewed while the catalog has no owner. A split's exports
could also evict those between sites. A complete fix would have the holder check the archive's content first.

**Cost.** Both holders copy from the owners during the outage.

**Tests.** `StandbyFaultTest.aPartitionWithoutAnOwnerDoesNotStopTheCopiesOfTheOthers`, `theLastWritesBeforeALossOfQuorumAreCopiedFromAFollower`,
`anEditDoesNotStopTheCopiesIfAnUneditedPartitionLosesEveryReplica`. On real processes, `recovery/standby_1_last_writes_before_quorum_loss.py`. Expected to fail:
`theOtherPartitionsAreCopiedIfOneLosesItsOwnerRightAfterAnEdit`.
