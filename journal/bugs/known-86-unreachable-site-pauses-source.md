# One unreachable site paused a whole source

Documented earlier by a developer, a model. Once the client's buffer refused that site's readings, the source stopped reading, and the near side turned stale.

**Cause.** Refused events had to stay in memory.

**Fix.** For Kafka, `RefusedEvents` keeps each meter's newest current event, and `PartitionReplay` reads the others again as backfill. The committed offset waits for them.

An MQTT broker cannot deliver a message again once it is acknowledged, and stops at 65,534 that are not. So `MqttDeferrer` publishes the unanswered events to a second
persistent session, and acknowledges their messages once the batches have arrived there. A batch is written only if an event of it was dropped from memory, or its process has ended.
A queue on the source's disk was rejected: a source that is restarted on another machine would lose acknowledged readings.

**Cost.** Kafka's second read also sends some of the other sites' readings, as duplicates. The MQTT source needs a second connection, client id and topic; without them it warns, and pauses
as before. A source that finds deferred batches, or cannot connect that session, confirms its feed from 6 s after its start. Below a heap of 4 GiB, a source's buffer is smaller.

**Tests.** `RefusedEventsTest`, `PartitionReplayTest`, `MqttDeferrerTest` and `MqttDeferralTest`. `connectors/known_86_unreachable_site_pauses_source.py` has 20 of 20 fresh reads,
against none before, and exact counts, also with `--restart` and `--mqtt`.

**Without a second session, no fix is possible** while the source has no disk. An unreachable site's reading must stay unacknowledged in the one session, whose window is finite, so that window fills even if the others were acknowledged out of order.
Packing such readings into batches in that session would only postpone the pause, and was not built. `MqttStallTest.passesAStalledMessageWithoutASecondSession` is the expected failure.
