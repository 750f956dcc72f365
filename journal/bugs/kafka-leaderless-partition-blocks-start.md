# One leaderless partition stopped a starting Kafka source

**Found by** a model that tested 0.3.0. The source saved nothing of the healthy partition until the other broker returned.

**Cause.** Before its first poll the source asked for all end offsets in one call, which fails as a whole, and repeated that call until it succeeded.

**Fix.** `KafkaClients.readEndOffsets` has a result per partition. One whose end is unknown 3 s after the first response is named in a warning, and read in order later.

**Test.** `KafkaSourceTest.startsWhileOnePartitionHasNoLeader`.

**Cost.** Such a start takes 3 s longer than a normal one.
