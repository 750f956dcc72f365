# A move from a host was reported as a loss

**Found by** a model that tested 0.3.0 on real processes.

**Symptom.** A host's node stopped during a network partition, the hosted site moved back, and the node returned. `cluster status` reported lost writes since the site had first left its own nodes. Every count was exact.

**Cause.** A returning node compares the time at which it last served in isolation with the time of the move. The map had only the time at which the site left its own nodes, so the host's rightful service counted as later.

**Fix.** The map has the time of each of the last eight moves, with the epoch that it ended. An unknown one counts as an earlier time, which can only widen a report.

**Test.** `FormerEpochTest.aHostNodeThatServedInIsolationBeforeTheMoveBackReportsNothing`.
