# The last node with the active application version could not be removed

Found by the operations tester, a model. `remove-node` timed out while the other three nodes ran the next version.

**Cause.** Ownership moved only to a node with the active version, and the draining node kept that version active.

**Fix.** A draining owner hands over to any version. A draining voter's version counts only if the other voters allow no choice.

**Cost.** None.

**Tests.** `ApplicationUpgradeTest.lastNodeWithTheActiveVersionCanBeRemoved`. `operations/operations_13_drain_last_node_of_version.py` passes.
