# A source that lagged at an unclean election stayed behind

Found by the gateways tester, a model. Views had the newest reading and were stale.

**Cause.** Samples were confirmed in order, and the oldest waited for an end offset of the discarded log.

**Fix.** The newest sample that has been read confirms the feed. A sample whose end is below the consumer's position proves nothing.

**Cost.** None.

**Tests.** `KafkaLagMonitorTest.samplesOfADiscardedLogDoNotBlockLaterOnes`. `connectors/gateways_13_kafka_unclean_election_stale.py` passes.
