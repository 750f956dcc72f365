# A Kafka replay ignored a removal that had been lost and reconciled

Found by the recheck tester, a model, in the fix of [gateways-11](gateways-11-replay-into-readded-meter.md). The re-added meter got its former device's readings, and rejected the new one's.

**Cause.** `RemovalLister` followed each partition's edits back from the published one. A reconciliation's predecessor is the state before the loss, so the lost removal was never visited.

**Fix.** It reads every archived change in the range. One counts as committed if a site has published it, or any partition's archived edit builds on it.

**Cost.** It also reads the changes that were never committed.

**Tests.** `RemovalListingTest`. `connectors/recheck_5_replay_after_reconciled_removal.py` passes.
