# A replay started at an offset of a discarded Kafka log

Found by the gateways tester, a model. After an unclean election and a takeover, the source replayed "from offset 501 to 11".

**Cause.** A reset of the position left the marks of `OffsetHistory` unchanged.

**Fix.** Each reset lowers the marks and the running replay to the new position.

**Cost.** After a loss to retention, a takeover whose interval starts before it replays from the first record.

**Tests.** `PartitionReplayTest.aReplayAfterATruncationStartsWhereTheLogsDiverged`. `connectors/gateways_3_kafka_unclean_election_replay.py` passes.
