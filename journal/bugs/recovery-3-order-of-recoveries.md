# An earlier forced recovery displaced a later one

Found by the recovery tester, a model. After a planned move, the node of a superseded recovery returned and deposed the current leader.

**Cause.** A recovery's term was the larger of the Unix time and the old term plus 2^20. From epoch 1 on, the second always won.

**Fix.** A recovery has its own id, the Unix time in ms, in the metadata and in every message. Replicas with different ids exchange no votes or entries. The lower one is
discarded once the higher one leads, has joined or has won a pre-vote.

**Rejected.** A clock within each epoch's terms: the replicas that were left out can still hold elections, and would then outrank the recovery.

**Cost.** Up to 6 bytes per message. After a rollback to before a recovery, a disk from after it waits for the operator, and the status says so.

**Tests.** `ForcedRecoveryTest.laterRecoveryReplacesEarlierOnesThatItDoesNotKnow`. `recovery/second_forced_recovery.py` passes.
