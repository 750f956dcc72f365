# With `shed_effect_ms: 0`, a rule ended a manual shed that old disks had lost

**Found** by a model that read the code. A site returned with disks from before a dispatcher's shed. The load was low, so the rule sent a restore.

**Cause.** The [fix for the timer](takeover-restores-views-never-shed.md) did not cover the rule's condition. With the default `shed_effect_ms`, the missing record of the load hid that.

**Fix.** The gate refuses every automatic restore of a state that was restored before the loss.

**Cost.** The rule's own lost shed leaves the same state, so it now waits for a dispatcher too. `RuleContinuityTest.aNewCommandFollowsAShedThatARollbackLoses` expected the rule's restore, and now checks the wait and a dispatcher's.

**Test.** `LostHistoryRuleTest.aLowValueEndsNoLostManualShed`.
