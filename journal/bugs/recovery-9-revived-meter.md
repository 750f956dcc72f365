# A takeover revived a meter that was removed and added again

**Found by** the recovery tester (recovery-9) and the history tester (history-5), both models.

**Symptom.** The meter showed the former device's readings, and the new device got `sequence_conflict`. A transformer kept its `overload_count` in the same way.

**Cause.** The reconciliation compared only the final locations, so a removal and an addition cancelled out.

**Fix.** `ActorHistories` follows each actor through the missed edits. A copy is replaced if the actor was created again after it left, or if a later move has archived a source's state.

**Cost.** One more list in a reconciling edit.

**Tests.** `ReconciliationTest.aMeterThatWasRemovedAndAddedAgainStartsEmpty` and `aTransformerThatWasRemoved...`. `recovery/readded_meter_takeover.py` passes.
