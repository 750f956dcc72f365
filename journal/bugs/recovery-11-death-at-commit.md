# One node's death at the commit of a move stopped the site (recovery-11, history-6, known-26)

Found by the simulator, and the recovery and history testers, both models. Every reading got `retry` until the node returned. In seed
80047482, a move never finished.

**Cause.** Seeded replicas counted as restarted, so their first election needed all three. In the seed, a vote request created an empty
replica on a node that had not yet installed its seed, which was then skipped.

**Fix.** A replica counts as joined if the process that stored its seed installs it. A node with a pending seed starts no empty replica.

**Cost.** None known.

**Tests.** `EpochStartTest.aMoveFinishesIfADestinationNodeDiesAtItsCommit`, `aVoteRequestDoesNotDisplaceASeedThatIsNotInstalledYet`. On real
processes, `recovery/move_destination_crash.py` passes.
