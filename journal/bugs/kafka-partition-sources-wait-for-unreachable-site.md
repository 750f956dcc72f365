# Kafka sources with new partitions waited for an unreachable site

**Found by** a model that tested 0.3.0. After one source was replaced by two with `--partitions` during a site's outage, the healthy site stayed stale until the other returned.

**Cause.** A feed waits for another process's partition until its offset names another feed. That name was written only once the committed offset was current, and the commit waits for the unreachable site.

**Fix.** The name depends on how far the partition has been read and written, like the feed's own marks.

**Test.** `KafkaSourceTest.sourcesOfSinglePartitionsDoNotWaitForAnUnreachableSite`.
