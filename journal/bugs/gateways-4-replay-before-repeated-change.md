# A replay discarded the readings of a meter that the lost site had added

Found by the gateways tester, a model. The replay ran before the operator could repeat the topology change, and got `unknown_source` for 10 acknowledged readings.

**Cause.** That result was final in a replay too.

**Fix.** `PartitionReplay` keeps the range and a filter of the unknown ids, also in the offset's metadata, and repeats it after each topology change and restart for 24 hours.

**Cost.** If the topic has any unknown meter, each topology change of that day reads the range again. A change that is repeated later needs the readings sent again.

**Tests.** `PartitionReplayTest.unknownMetersAreReplayedAgainAfterATopologyChangeOrARestart`. `connectors/gateways_4_kafka_replay_before_repeated_change.py` passes.
