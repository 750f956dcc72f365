# A move left a site without a copy outside its host (recovery-6, history-4)

Found by the recovery and history testers, both models. `move-site` succeeded while the next standby had no copy. The host was then
destroyed, and the whole site was lost.

**Cause.** The command checked only the former standby. The next one began to copy after the commit.

**Fix.** `StandbyPreparer` has two nodes of the next standby copy the site before the suspension, and confirms one of them before the
commit. A holder keeps its copy while a move is prepared or pending. The copies that the moving site keeps of other sites are prepared too,
for up to 15 s. If all sites end up on one site's nodes, none has a standby, as before.

**Cost.** A move is refused while the next standby is unreachable, and takes one paced copy longer.

**Tests.** `EpochStartTest.theNextStandbyHasACopyAtTheCommitOfAMove`, `aMoveIsRefusedWhileTheNextStandbyIsCutOff`. On real processes,
`recovery/move_without_standby.py`, `history/planned_move_leaves_no_standby.py` pass.
