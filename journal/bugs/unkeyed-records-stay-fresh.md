# A slow meter stayed fresh behind a dead Kafka source

**Found by** reading; it was a known issue without a test.

**How it showed.** Two sources shared a topic by `--partitions`, and the records had no key. A 15-minute meter reported through the first source. The second was killed, and the meter's next record went to its partition.
The transformer was fresh with the former value in 30 of 30 reads.

**Cause.** A feed stops waiting for a partition once another feed reads it. That assumes that a meter's records stay in one partition, which only a key ensures.

**Fix.** After its first record without a key, a source warns and waits for the group's committed offset in every partition. It then commits every 100 ms, because the other feeds wait for it too.
A restart needs no memory of that, since a new instance confirms only what it has read. Waiting always was rejected: keyed topics would lose the isolation of their sources.

**Cost.** With such records, one dead source or one unreachable site makes the views of all those sources stale. A producer that chooses the partition itself avoids that with any key.

**Not covered.** A key that is not the meter's, such as a random one, cannot be told from a gateway's id.

**Tests.** `KafkaLagMonitorTest.waitsForEveryPartitionAfterARecordWithoutAKey`, and `connectors/kafka_unkeyed_records_stay_fresh.py` on real processes.

**What it undoes.** The reproduction of sources that wait for an unreachable site after new `--partitions` chooses its partitions without a key, and fails again since this fix: 0 of 20 reads are fresh. With a key, 20 of 20 are.
The fix stays, because the manual has always required keys there, and a wrongly fresh value is worse than a stale one. Waiting only if some meter has a report interval would restore that case, but a source does not know the intervals.
