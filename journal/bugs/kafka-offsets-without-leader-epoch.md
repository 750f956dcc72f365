# The Kafka source committed offsets without a leader epoch

**Found by** a model that tested 0.3.0. After a restart behind 12,000 records and an unclean election, the source saved 1,000 of 13,000 new readings, without a warning.

**Cause.** Only an offset's epoch lets a consumer detect that the log below it was replaced. The start and end of a skipped backlog had none. Neither had the position of an idle
partition after a reset or a truncation, nor an offset from Kafka's tools.

**Fix.** `KafkaSource.continuePartition` is the one place that sets an offset which no fetch has returned. It adds the present leader's epoch if the offset has none.
The backlog's start keeps its committed epoch. Its end has the leader's epoch, and then that of the last record, once the replay has read it.
The replay's own consumer needs none, because the main consumer detects the truncation and rewinds the pass.

**Test.** `KafkaSourceTest.commitsEveryOffsetWithItsLeaderEpoch`.

**Cost.** One more short-lived Kafka client at the start, and one validation per idle partition.
