# A Kafka replay wrote records that were read between a meter's removal and its addition

Found by the brokers tester, a model. A removed meter's former device sent one more reading, which was rejected as unknown. The meter was added again for a new device.
A takeover's replay then saved that reading, and the new device's next readings were lost as `sequence_conflict`.

**Cause.** `RemovalHistory` capped the omitted range at the offset where the map first showed the removal, although the catalogs had proven that later records preceded the addition.

**Fix, partial.** A record is omitted if every site has [proven](bug-replay-omits-new-device.md) that it was read before any change after the removal. A site publishes a version before
it applies the edit, so no such record was saved for the new meter. Two more forms of the mistake are fixed: the query now includes removals before the replay's start offset,
and proofs that arrive after the query count.

**Still open.** Once another topology change follows the removal, or while a site does not answer, there is no proof, and the record is written. The source knows the versions of removals,
but not of additions. `topology.removals` would have to report the version up to which the meter was provably absent, from an archive without gaps. That has not been tried.
A higher `generation` for the new device avoids the conflict.

**Cost.** More restarts and replays wait for the query of removals: also the first after a topology change that precedes their range.

**Tests.** `PartitionReplayTest.omitsTheRecordsBetweenARemovalAndTheAddition` and the two after it fail without the fix. `connectors/brokers_1_kafka_replay_of_rejected_records.py` passes,
also with `--late-addition`. With `--intermediate-change` it is an expected failure.
