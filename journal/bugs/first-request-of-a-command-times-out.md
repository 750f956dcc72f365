# A command failed on busy cores, although its node answered

**Found by** CI, where the set-up of a reproduction failed and printed no cause.

**How it showed.** With six copies of that script on five shared cores, `topology apply` exited with `request to ... timed out` in 3 of 24 runs. The node's loop was never more than 0.4 s late.

**Cause.** Every administrative command starts by reading the map from one node, once, with a timeout of 2 s. That is the process's first connection, so loading the transport's classes
counts toward the timeout. All later steps have retries. `cluster init` read a node's status in the same way. An earlier fix had covered only the first map that `cluster init` sends.

**Fix.** `AdminSession.runRequest` makes five attempts. `run.py` now prints the end of a failed script's log.

**Cost.** A node that answers by HTTP while its other port drops packets delays the error by 10 s instead of 2.

**Test.** `AdminSessionTest`.
