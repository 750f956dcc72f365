# A source acknowledged the readings of a meter that was not in the topology yet

Found by a model that read the caveats of 0.3.0. A meter that reported before `topology apply` added it lost those readings: the source counted them as rejected, and acknowledged them at the broker.

**Cause.** Only a replay after a takeover kept unknown meters.

**Fix.** Both sources keep them, and save them once the meter exists. A meter that is never added is common, so it must cost little and hold nothing back.

| Option | Verdict |
|---|---|
| Acknowledge nothing until the meter exists | One retired meter stops the source |
| A dead-letter topic | Kafka needs a topic and a producer's permission, and someone must replay it |
| Kafka: read the range again after each change, as a takeover's replay did | One retired meter makes every change read a day of the topic |
| Kafka: ask the cluster for the added meters | Exact, and it would outlast a restart. It needs a new query of the archives, with millions of ids after a first topology |
| Kafka: resend one reading of each meter as a probe | Chosen. Only a restart, or over 4,096 unknown meters in a partition, reads the whole range, 50,000 records at a time behind all other passes |
| MQTT: keep them in the session of the deferred readings | Its acknowledgements are in order, so they would hold back those of a returning site |
| MQTT: a third session, whose batches are written again and republished | Chosen |

A batch of deferred readings waits 250 ms for the proof of its arrival time. Waiting that long for each unknown reading would fill a broker's default queue. These batches need no proof:
the meter was absent after they arrived, so any listed removal makes them the former device's.

**Cost.** An MQTT message with an unknown reading is acknowledged up to 50 ms and a round trip later. If the broker refuses the session, the first waits 3 s and later ones 200 ms.
A Kafka pass lowers the offset from which a takeover in the next minutes is replayed.

**Limits.** Kafka keeps them for a day, and MQTT up to a size. A device whose meter was removed over 20 changes ago, and whose id is then used again, gives its readings of that time to the new meter.

**Tests.** `SourceTestBase.savesTheReadingsOfUnknownMetersOnceTheyAreAdded`, with both brokers; `UnknownRecordsTest` and `UnknownBatchesTest`.
On real processes, `connectors/unknown_meters_lost_at_broker.py` kills the source twice, and gets 12,000 of 12,000 readings from each broker.
