# Sources on different brokers shared a feed

Found by the connectors tester, a model. With default options, a paused broker's region stayed `fresh`, because another broker's source confirmed the same feed.

**Cause.** The default name omitted the broker, and owners knew a feed only by its name.

**Fix.** The default name has a hash of the MQTT broker's address, or of the Kafka topic's id. Queries and confirmations carry a writer id. `FeedWriters` counts no
confirmation while two writers overlap, and after 3 s makes both continue under unique names. The partition logs those like any feed, so a failover keeps them apart.

**Failed attempt.** At first every message counted. Two simulation seeds delivered a dead process's query after its successor's, which then gave up its name.
A query now proves that it is recent with the last token received.

**HTTP.** A feed token carries a writer id and whether the feed is renamed. Overlap alone proves nothing here, because one gateway with concurrent requests has several chains
of tokens. Those chains repeat each other's unacknowledged readings, so `TokenChains` renames only chains that write mostly different sources.

**Open.** A process that starts while the other is stopped or cut off, or overlaps it for under 3 s, sends the same requests as a restarted gateway whose other meters have lost
their supply. Refusing it would leave the outages behind every restarted gateway stale. A gateway that never passes a token has no chain.
`SharedFeedNameTest.aProcessThatStartsAfterAnotherHasStoppedDoesNotVouchForIt` is the expected failure.

**Cost.** Default names change. Views are stale during an overlap of over 1 s. `QUERY` and `CONFIRM_FEED` have a further field.

**Tests.** `SharedFeedNameTest`, `FeedWritersTest`, `SourceOptionsTest` and `KafkaSourceTest`. `connectors/default_feed_name_collision.py` passes, also with `--kafka`. The HTTP script is `views/shared_http_feed_name.py`.
