# An interrupted split blocked all later ones

Found by the operations tester, a model. `cluster split` was killed after the new partition had its definition. After the next topology change, every split failed.

**Cause.** The next run reused the reservation, and submitted a definition with the present topology version, which the partition refused.

**Fix.** A reserved partition that has a definition keeps it, and is listed.

**Cost.** One status call per new partition.

**Tests.** `PartitionCreatorTest.completesAReservationThatWasDefinedAtAnEarlierTopologyVersion`. `operations/operations_11_interrupted_split.py` passes.
