# One node name could enter two sites

Found earlier by reading. Two sites that are cut off from each other can each add the name, and neither can know.

**Cause.** A name resolves to one node, so the other site took that node for its own.

**Fix.** Replication and the catalog ignore a node of another site. The node that the name does not resolve to takes no part, is unready, and says that `remove-node`
removes the other.

**Cost.** That node is idle until then.

**Test.** `AddressChangeTest.nameThatTwoSitesAddedIsReportedAndGetsNoReplicaOfTheOtherSite`.

**Not prevented.** Neither side of a cut sees the other's `add-node`. Prevention would have to refuse new nodes on one side, which could then replace no dead
machine until the heal. The collision loses nothing, so it remains, as an expected failure in that test.

Letting both nodes work would need the site beside the name in each of the map's 43 look-ups of a node, in 30 files, and in the commands that take a node's name. That was not built.
Removing one automatically was rejected: both may hold replicas from the time of the cut, and the removed one would still need an operator to rename it.
