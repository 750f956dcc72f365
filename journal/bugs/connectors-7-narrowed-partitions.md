# A source with fewer `--partitions` confirmed meters that it no longer read

Found by the connectors tester, a model. After a restart from `0,1` to `0`, a region was `fresh` at 20 kW instead of 319 kW.

**Cause.** Both runs had one feed name, and any committed offset counted as proof that another feed had the partition's meters.

**Fix.** The default name has all partitions. With any name, a feed waits for another partition's committed offset, until that names another feed. A source adds its
feed to the metadata only after it has been current for the silence timeout, so one that starts and dies releases nobody.

**Cost.** For those 6 s, sources depend on each other and commit ten times a second.

**Tests.** `KafkaLagMonitorTest`: `waitsForAPartitionThatTheSameFeedReadBefore` and `waitsForAnotherFeedOnlyUntilTheMetersHaveJoinedIt`.
`connectors/kafka_narrowed_partitions_fresh.py` passes.
