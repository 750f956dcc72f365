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
`copiesFullInheritedBatchesDuringAnOutage` fail without that.

**A burst still lost readings.** One transfer took all waiting events, so 8 MB of new ones used the whole reserve, and the round that would have restored it waited behind them.
The same happened without a reconnection, above 600 small batches. A transfer now takes all events of a round, but new ones only for a twenty-fourth of the batch limit, or a quarter of one batch while a round must copy.
Taking no new events then was rejected on paper, because it stops the main session until the whole queue is copied. `keepsABurstThatExceedsTheRoomInTheQueue` fails without the fix.

**Still open.** During an outage the source pauses for every site after a restart or 750 batches. The script's `--outage --restart` is the expected failure.

**Tests.** `UnknownBatchesQueueTest`, `DeferredBatchesTest`, and `MqttDeferrerTest.defersEarlyOnlyIfTheBrokerSendsNothingBehindAStalledMessage`.
