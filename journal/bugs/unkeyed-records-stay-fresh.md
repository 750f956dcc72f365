# A slow meter stayed fresh behind a dead Kafka source

**Found by** reading; it was a known issue without a test.

**How it showed.** Two sources shared a topic by `--partitions`, and the records had no key. A 15-minute meter reported through the first source. The second was killed, and the meter's next record went to its partition.
The transformer was fresh with the former value in 30 of 30 reads.

**Cause.** A feed stops waiting for a partition once another feed reads it. That assumes that a meter's records stay in one partition, which only a key ensures.

**Fix.** After its first record without a key, a source warns and waits for the group's committed offset in every partition. It then commits every 100 ms, because the other feeds wait for it too.
A restart needs no memory of that, since a new instance confirms only what it has read. Waiting always was rejected: keyed topics would lose the isolation of their sources.

**That fix was a regression.** An unreachable site stops the committed offset, so it made the views of every site stale: 0 of 20 reads were fresh in the reproduction of sources that get new `--partitions` during an outage.

| Option | Result |
|---|---|
| Wait only if some meter has a report interval | Rejected on paper. One slow meter would bring the regression back, and a fast meter behind a dead source would look like an outage |
| Wait for the other source's read position, not for its results | Rejected on paper. During a network partition one source can reach a site that the other cannot |
| Read a lagging partition in every source | Rejected on paper. An outage would multiply the load by the number of sources |
| **An offset per site in the group's metadata, and a watermark per site in the feed** | Chosen: 20 of 20 reads are fresh |

`SiteOffsets` asks the client for each site's oldest unanswered event, current or backfill. The offsets name their topology revision, because the meter of an unanswered event may move.
A refused event leaves the client, so it stops its site's offset until the committed offset has passed it.

**A wrong guess.** The first version still had 0 of 20. A source that starts during the outage writes its backlog as backfill, and the look-ups of backfill did not ask which sites lack a meter. So those events held back every site.

**Keys that vary.** A source remembers the key of its first 4,096 meters, and treats a second key like none. Trusting only a key that equals the meter's id was rejected: records with many meters need a gateway's id.

**Cost.** With such records, one dead source makes the views of all those sources stale. That now includes a meter that changes its gateway, if the gateway is the key.

**Still open.** A source cannot see a key in a record that nobody reads. If a meter's first record with another key goes to a dead source, the former value stays fresh.
Only waiting always would cover that, at the cost above for every keyed topic. `KafkaLagMonitorTest.waitsForTheFirstRecordWithAnotherKey` is the expected failure.

**Tests.** `KafkaLagMonitorTest`, `SiteOffsetsTest`, and the cases of `FeedTest` on progress and site watermarks. On real processes, `connectors/kafka_unkeyed_records_stay_fresh.py` and `connectors/kafka_unkeyed_records_during_outage.py`.

**Cost of detecting a second key.** A tester of that fix showed that two rejected records of one unknown id, under two keys, make a keyed source wait for the others until its restart.
The source sees a key before it knows whether the topology has the id. The detection stays, because a view that is wrongly stale is the lesser fault.
