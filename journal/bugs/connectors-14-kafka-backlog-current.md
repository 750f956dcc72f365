# A Kafka backlog counted as current

Found by the connectors tester, a model. A three-day-old numbered reading was `fresh` for 6 s, and a rule shed load.

**Cause.** The source wrote every record as current.

**Fix.** A record is current if it lies beyond an end offset that was sampled within the silence timeout, or else if its Kafka timestamp is that recent. Others are
backfill. The feed waits for the results of a backlog, because the client does not hold it back for backfill.

**Cost.** A backlog is paced as backfill, and its values are held until each meter reports. A producer whose clock is ahead by a record's age, within 6 s, still passes.

**Tests.** `KafkaLagMonitorTest.aRecordIsCurrentOnlyIfASampleOrItsTimestampShowsThat`. `connectors/kafka_backlog_counts_as_current.py` passes.
