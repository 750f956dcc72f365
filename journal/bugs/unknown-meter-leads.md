# Two ways to lose the readings of unknown meters

**Found by** the sources tester, a model, by reading. Unit tests reproduced both; neither was run on real processes.

**A stalled round (MQTT).** Small batches were merged only by writing them to the cluster again. While such a round waited for an owner, its batches held back every acknowledgement.
New ones filled the broker's queue, and above 750 the oldest were discarded, however small, which freed nothing. Now no batch is discarded for the count. At 625 batches the round
takes back those that wait, and copies their readings into merged batches without the cluster. A reading can then be stored twice, and its owner drops the duplicate.
Test: `UnknownBatchesQueueTest.aStalledRoundLosesNothing`.

**An old removal (Kafka).** A removal omits the records that were read while its meter was absent. The limit of 20 changes applied only to the query, which all meters of a partition share.
So another meter's long range made an old removal omit a new device's early readings. Each removal now ends at the offset of the 20th change after it.
The cost is that a former device that still reports by then counts for the new one, as with MQTT. Test: `PartitionReplayTest.keepsTheRecordsThatWereReadTwentyChangesAfterTheRemoval`.

**Two further leads**, judged by reading:

- A small `message_size_limit` lowers the 12 MB. The broker's queue holds a number of messages, so that follows from its settings. The manual now has the formula.
- A Kafka pass that waits for an unreachable site delays the partition's other passes. Their ranges stay in the committed offset or its metadata, and no retry period ends during a pass, so nothing is lost within the topic's retention. The delay remains.
