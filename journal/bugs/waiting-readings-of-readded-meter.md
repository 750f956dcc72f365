# A re-added meter got the waiting readings of its former device

Found by a developer, a model, in two forms. An MQTT source had deferred readings for a paused site, and wrote them after their meter was removed and added again. A Kafka source's reading
of a removed meter waited for the look-up in an unreachable site, and found the meter once it was added. The new device's readings were then lost as `sequence_conflict`.

**Cause.** A waiting event has only its meter's id, which both devices share.

**Fix.** `ReceiptProver` reads every catalog's topology version after a message has arrived. All edited sites announce a change before any applies it, so an earlier version from one of them
proves that the message precedes an addition. Deferred batches store that proof. `ReaddedSources` checks it where an event that has waited for a second gets a new route, before a batch
is written, and before a refused event is resent. The check extends the look-up, so the order of events and the feed's confirmations stay as they were.

**Without a proof** the event is written. A source that was stopped, or cut off from every edited site, cannot tell a reading before the addition from one after it.
`UndatedReadingTest` is an expected failure for a retained reading.

**Limit**, from reading. A refused event, which needs a full buffer, does not wait for the query of removals, because its feed would pass it. If a newer event has already found the meter, it is written.

**Cost.** Ten more requests a second to each catalog while a source receives messages. A look-up whose events have waited for a second takes up to 100 ms and a round trip longer. After a topology change it also
waits for that query, [at most 400 ms for an unreachable site](sources-1-addition-stalls-healthy-feed.md). Deferred batches have the version 2.

**Tests.** `MqttDeferralTest.aReaddedMeterGetsNoDeferredReadingOfItsFormerDevice` and the test after it, and `ReaddedSourcesTest`. `connectors/mqtt_deferred_readings_of_readded_meter.py`, and
`connectors/brokers_1_kafka_replay_of_rejected_records.py --unreachable-site`.
