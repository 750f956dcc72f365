# A Kafka replay wrote records that were read between a meter's removal and its addition

Found by the brokers tester, a model. A removed meter's former device sent one more reading, which was rejected as unknown. The meter was added again for a new device.
A takeover's replay then saved that reading, and the new device's next readings were lost as `sequence_conflict`.

**Cause.** `RemovalHistory` capped the omitted range at the offset where the map first showed the removal, although the catalogs had proven that later records preceded the addition.

**First fix.** A record is omitted if every site has [proven](replay-omits-new-device.md) that it was read before any change after the removal. A site publishes a version before
it applies the edit, so no such record was saved for the new meter. Two more forms of the mistake are fixed: the query now includes removals before the replay's start offset,
and proofs that arrive after the query count.

**Second fix.** That proof ended with the next topology change of any kind, and needed every site. `topology.removals` now reports up to which version the meter was absent, and which sites
the addition skipped. It reports neither if the archives lack a later change, because that may be an addition which a takeover has lost, and whose readings the replay must restore.
Such a site can use a version again, so the source sends each version that it has seen with a hash of the site's actors.

While a site is unreachable, the reading reached the new meter [without a replay](waiting-readings-of-readded-meter.md).

**Limit.** A site that can add meters alone, as the first of two, does so during a cut and is destroyed. If the source never saw that change, the new device's records look like
those of the former one, and are omitted. The cluster had acknowledged none of them.

**A lead that did not show.** An aborted `topology apply` does not free its version: it locks the partitions before it archives its edits, and the next version is above every lock.
`RemovalListingTest.listsTheRemovalsAroundAnAbortedChange` checks that.

**Cost.** More restarts and replays wait for the query, which also reads the 20 changes before its range. The hashes leave room for about a quarter fewer versions in the metadata.

**Tests.** `PartitionReplayTest.omitsTheRecordsBetweenARemovalAndTheAddition` and the five after it, and `RemovalListingTest`. `connectors/brokers_1_kafka_replay_of_rejected_records.py`.
