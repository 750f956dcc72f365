# A takeover ended a moved meter's outage a second time

**Found** by a model that tested 0.3.0. `momentary_count` was 10 for 5 outages.

**Cause.** The standby's copy preceded the move. The reconciliation deleted the obsolete copy like a removed meter, which ends its periods.

**Fix.** The reconciliation's edit names the copies that a lost change has exported, and those are dropped without an event.

**Cost.** A list in that edit.

**Test.** `MovedOutageTest.aTakeoverFromBeforeAMoveEndsNoOutageAgain`.
