# A crash during a forced recovery blocked three intact disks

Found by the peers tester, a model, in the fix of recovery-3. The node restarted with the new recovery id and its old, short log. Nobody was elected, and the next recovery chose that log.

**Cause.** The id was logged before the snapshot was durable.

**Fix.** The id and the term are written in the snapshot's file, so a recovery takes effect whole or not at all.

**Cost.** None.

**Tests.** `ForcedRecoveryTest.recoveryWhoseSnapshotIsLostInACrashChangesNothing`. The tester's script passes.
