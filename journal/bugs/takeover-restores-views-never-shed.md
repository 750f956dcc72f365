# A takeover restored views that were never shed

**Found** by a model that tested 0.3.0. After a takeover every state was `unknown`, so the timer sent a restore to each transformer, dark ones too. It also ended a manual shed that the copy lacked.

**Cause.** The timer treated a state that may be shed like one that is. No shed, a lost shed of the rule and a lost manual one leave the same copy, and the same dark meters.

**Fix.** Only waiting is safe in all three. The gate refuses the timer for a state that was restored before the loss. It awaits its restore, which alerts, until a dispatcher restores or confirms it, or the rule decides again.

**Cost.** A shed that the rule sent after the last copy stays until a dispatcher acts.

**Test.** `LostHistoryRuleTest.theTimerRestoresNoViewThatWasRestoredBeforeALoss` and `aConfirmationEndsTheWaitWithoutACommand`. The closed-loop workload's dispatcher now restores a shed that a rollback has lost.
