# Lowering the silence timeout during a hold caused an early shed (backups-3)

**Found** by the backups tester, a model. A hold of 45 s ended after 24 s on current values.

**Cause.** Scans date a held source by the present timeout. After it was lowered, a frozen spike seemed held since long before the samples
that counted it.

**Fix.** A hold records the timeout of its scans, and is reset by a lower one. It also waits while a scanned partition has another timeout
than the rule's.

**Cost.** Lowering `silent_after_ms` resets all running holds.

**Test.** `OldValueRuleTest.aFrozenSpikeIsNoPartOfAHoldAfterTheSilenceTimeoutIsLowered` failed before the fix. The script passes on real
processes.
