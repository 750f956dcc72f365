# Idle nodes never learned of a takeover (recovery-12)

Found by the recovery tester, a model. After the heal they stayed ready, and answered `retry`.

**Cause.** They exchanged maps only with each other and with their destroyed host.

**Fix.** Idle nodes exchange maps with every site.

**Cost.** One small request per site and second from each idle node.

**Tests.** `FormerEpochTest.idleNodesLearnOfATakeoverThatTheyMissed`. On real processes, `recovery/idle_nodes_keep_old_map.py` passes.
