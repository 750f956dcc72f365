# `remove-node` forgot an unsalvaged history

Found by a model that tested 0.3.0. The removal of the only node with a deposed history exited with 0, and `cluster salvage` then found nothing. 100 of 150 readings were missing.

**Cause.** The command waited for replicas and standby copies only, and the status asks only the nodes of the map.

**Fix.** After the drain the command refuses a node that lists a history. It needs no option, since `salvage --release-incomplete` accepts a loss. For an unreachable node it says to keep the directory.

**Cost.** A salvage before some removals, and up to 3 s more for a dead node.

**Test.** `SalvageTest.aNodeIsRemovedOnlyAfterItsHistoriesAreSalvaged`.
