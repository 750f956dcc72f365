# `topology apply` returned before an interrupted change took effect

**Found by** the followups tester, a model, in a checker run.

**Symptom.** After a takeover or rollback during the change, fresh rows had the old meters for about 1 s after the command's exit.

**Cause.** The command took any later lock for the end of its change, including the lock that abandons it.

**Fix.** After a later lock, it waits until the coordinator has the edit, and the replay has finished.

**Cost.** One more request in that case.

**Test.** `ReconciliationTest.aCommandWhoseChangeIsAbandonedReturnsOnlyAfterItsReplay`. There is no script.
