# Distant brokers or an emptied partition kept views stale

connectors-2 and connectors-9, found by the connectors tester, a model. Every read was stale at a round trip of 80 ms, and likewise if retention had emptied another source's partition.

**Cause.** Queries started every 50 ms regardless of answers, and queued until they timed out, unlogged. A partition got an offset only with its first record,
so an emptied one seemed to have no reader.

**Fix.** `KafkaProbe` runs one round at a time, in one round trip, and logs the cause after 5 s without a sample. A source commits the position of every partition.

**Cost.** None measured.

**Tests.** `KafkaProbeTest.startsNoRoundWhileOneIsRunning`, and `checkEmptyPartition` of `KafkaSourceTest`.
`connectors/kafka_round_trip_stale.py` and `connectors/kafka_expired_partition_stale.py` pass.
