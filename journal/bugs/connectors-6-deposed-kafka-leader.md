# A source that was cut off with a deposed Kafka leader confirmed its feed

Found by the connectors tester, a model. The feed was `live` 45 s after the cut, with 300 unread records.

**Cause.** A deposed leader keeps answering with its last high watermark.

**Fix.** `KafkaProbe` sends the query with the leader epoch to every in-sync replica, and each must answer without knowing a later epoch. A leader whose followers are
all out of sync must forward a request to the controller instead. The admin client cannot address a follower, so `KafkaConnections` uses the library's network client.

**Cost.** The source must reach every in-sync broker. Those classes are outside Kafka's stable API. An unclean election beyond a cut that leaves the source with
two or more in-sync replicas, and none on the other side, is not detected.

**Tests.** `KafkaProbeTest`. `connectors/kafka_deposed_leader_feed.py` passes.

**Public API**, from reading. `Admin.listOffsets` and the consumer ask only the leader, and only for the high watermark, so they would undo this fix and
[gateways-2](gateways-2-frozen-high-watermark.md). `describeLogDirs` can address a follower, but has neither a log end offset nor a leader epoch.
