# The last copies of an unreachable site were lost (known-27, backups-1)

Found by the simulator, and the backups tester, a model. A takeover found no copy after disks or nodes of the standby site had been replaced
one by one.

**Cause.** A holder took a copy only from the owners or from a preceding candidate, and `remove-node` did not wait for a handover. The
simulator's seed was not recorded, so its cause is inferred.

**Fix.** A node with a newer copy offers it to the candidates before it, and a candidate without one asks all others. A copy is discarded
only once two candidates have one as new. `remove-node` waits until another candidate has it.

**Cost.** `remove-node` can wait for one copy.

**Tests.** `EpochStartTest.theHoldersOfALostSiteRepairEachOthersCopy`, `StandbyFaultTest.nodesThatReplaceTheHoldersOfALostSiteGetItsCopy`.
On real processes, `recovery/backups_1_replaced_standby_holders.py` passes.
