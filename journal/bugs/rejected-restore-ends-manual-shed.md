# A rejected restore let the rule end a manual shed

**Found** by a model that tested 0.3.0. The receiver rejected a dispatcher's restore, and the rule then sent its own.

**Cause.** The decision to restore cleared `shedByOperator`, before the receiver had answered.

**Fix.** Only a confirmed or recorded restore clears it.

**Cost.** None.

**Test.** `CommandGateTest.aRejectedRestoreDoesNotEndAManualShed`.
