# A rule's own shed counted as manual

**Found** by a model that tested this round's changes. A receiver executed a dispatcher's restore and answered after 3 s. The rule shed again before that, and never restored.

**Cause.** Only a confirmed restore ends a manual shed, and the answer to a superseded command was dropped.

**Fix.** The owner logs the confirmation of a superseded restore. If the rule's own shed is the only command since, the manual shed has ended.
Ending it at the rule's shed would be simpler, but the receiver can still reject the restore, and the rule would then end a dispatcher's shed.

**Second fix.** Without any confirmation the shed stayed manual, so the rule never restored. A lost request and a lost answer look the same, but ending the manual shed is right in both: the dispatcher has
ordered the restore, and was told that it may have been executed. So the rule's own shed now ends a manual one unless that restore is known to have failed. For a restore that is still open, the state keeps its
sequence until the owner logs the result; a new owner logs `not_confirmed`. The record of the load still lacks the manual shed, so only the timer or `shed_effect_ms: 0` restores.

**Test.** `RepeatedShedTest.aSupersededRestoreEndsAManualShedIfItIsConfirmed`, `theRulesOwnShedEndsAManualOneWhoseRestoreHasNoAnswer` and `aLateConfirmationDoesNotEndALaterManualShed`.
