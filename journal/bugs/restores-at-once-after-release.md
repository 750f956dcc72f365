# All views restored at once after an inhibit or a lost feed

**Found** by a model that tested 0.3.0. 20 restores with `restore_spread_ms: 30000` arrived within 60 ms.

**Cause.** Each view's delay was added to the start of its wait, so all due times passed while the rule could not decide.

**Fix.** `RestoreSpread` counts only the time in which nothing else delays the restore. See [the gate](../command-gate.md).

**Cost.** A restore that is overdue at a new owner waits for its view's delay again.

**Test.** `CommandGateTest.restoresStaySpreadAfterAnInterruption`.
