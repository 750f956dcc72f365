# A deleted meter was revived if the export of its return was lost

**Found by** the takeovers tester, a model.

**Symptom.** A meter was removed from site a, added in b and moved back. After takeovers of both, it had its deleted state and rejected its readings, with a healthy status.

**Cause.** `ActorHistories` replaced a copy only if it had another state for it.

**Fix.** A copy that a missed edit deletes is never kept. A source that left and returned keeps its old copy if the export is missing, and its partition reports a loss.

**Cost.** That report is needless if the other site did not recreate the meter, since the replay then restores it.

**Test.** `ReconciliationTest.aReturnedMeterWithoutItsExportIsReportedAndNotRevived`. The tester's script passes.
