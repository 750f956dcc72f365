# A crashed Kafka follower left frozen views `fresh`

Found by the gateways tester, a model. For the 9 s until the follower was fenced, the feed was confirmed while no record could be read.

**Cause.** The source took the high watermark for the end of the log.

**Fix.** `KafkaProbe` asks the leader for its log end offset, which also reveals a follower that is slow or cut off from the leader alone.

**Cost.** Views are stale while replication stalls.

**Tests.** `KafkaProbeTest.samplesTheRecordsAboveTheHighWatermark`. `connectors/gateways_2_kafka_follower_crash_feed.py` passes: stale after 1 s, fresh again after 8 s.
