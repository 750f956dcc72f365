# An unverified partition denied a meter whose arrival it had lost

**Found by** `ReconciliationTest.aLostMoveWhoseVersionWasUsedAgainIsReplayed`, after other changes had shifted its timing.

**Symptom.** A site was taken over from a copy before a move into it, and served after `skip-verification`. At the heal, the moved meter's readings were rejected as unknown, 1.8 s before the reconciliation brought it back.

**Cause.** The origin had released the meter, the destination had lost it, and both confirmed its absence. The versions in their answers agreed, because the lost change's version had been used again.

**Fix.** Only a verified partition confirms an absence, so the readings wait. With 20 different times of the heal, 10 failed on a5655899 and none with the fix. None of the 20 failed on 0.3.0, which had the same code and other timing.

**Limit, from reading.** A site of over 16 nodes can answer from its id index, without its partitions.
