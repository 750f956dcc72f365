# A rule's own shed counted as manual

**Found** by a model that tested this round's changes. A receiver executed a dispatcher's restore and answered after 3 s. The rule shed again before that, and never restored.

**Cause.** Only a confirmed restore ends a manual shed, and the answer to a superseded command was dropped.

**Fix.** The owner logs the confirmation of a superseded restore. If the rule's own shed is the only command since, the manual shed has ended.
Ending it at the rule's shed would be simpler, but the receiver can still reject the restore, and the rule would then end a dispatcher's shed.

**Left.** Without any confirmation, also if the owner changes before it, the shed stays manual and shows `manual_restore`. A lost request and a lost answer look the same to the sender.

**Test.** `RepeatedShedTest.aSupersededRestoreEndsAManualShedIfItIsConfirmed` and `aLateConfirmationDoesNotEndALaterManualShed`.
