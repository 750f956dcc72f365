# A pending command expired early after a restart (views-15)

**Found** by the views tester, a model. After a short restart of all replicas, attempts ended 8 s before `expires_unix_ms`.

**Cause.** A command also expires by owner time, in case the wall clocks step back. That time jumps by at least 12 s at such a restart.

**Fix.** Only the owner time since the last jump counts, also in the age with which a command moves to another partition.

**Cost.** If the wall clocks step back during such a restart, attempts continue for up to `expiry_ms` after it.

**Test.** `CommandDeliveryTest.aRestartOfAllReplicasDoesNotShortenTheValidityOfACommand` failed before the fix. The script passes on real
processes.
