# With HiveMQ, an unknown meter or an unreachable site stalled the MQTT source

**Found by** the sources tester, a model, with HiveMQ CE 2025.5 and its default limits.

**How it showed**, in `connectors/mqtt_hivemq_withholds_messages.py`:

| Run | Before | After |
|---|---|---|
| One unknown meter, 1,400 readings in 6 minutes | 1,074 saved, and the other meter's view stale for 7 s | All saved, always fresh |
| A site paused, 800 readings per meter | The healthy meter had 479, and was stale in 784 reads | All saved, always fresh |

**Cause.** The source assumed that a broker keeps delivering while earlier messages are unacknowledged. MQTT does not require that.

**Fix.** See [withholding brokers](../withholding-brokers.md).

**A bug in that fix**, found by another tester, a model: a source that restarted during an outage deadlocked its round of unknown meters' batches, because new batches
had used the reserve for an unknown depth. In `connectors/mqtt_hivemq_restart_stalls_unknown_meters.py` it saved 0 of 996 readings after the meter's addition.
A round now copies its batches before that reserve runs out, and all readings are saved. `UnknownBatchesQueueTest.aReconnectionDuringAnOutageLosesNothing` and
`copiesFullInheritedBatchesDuringAnOutage` fail without that. `losesATransferThatExceedsTheReserveAfterAReconnection` is the expected failure for 8 MB of new readings at once.

**Still open.** During an outage the source pauses for every site after a restart or 750 batches. The script's `--outage --restart` is the expected failure.

**Tests.** `UnknownBatchesQueueTest`, `DeferredBatchesTest`, and `MqttDeferrerTest.defersEarlyOnlyIfTheBrokerSendsNothingBehindAStalledMessage`.
