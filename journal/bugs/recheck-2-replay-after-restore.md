# After a restore, a re-added meter got its former device's readings

Found by the recheck tester, a model, in the fix of [gateways-11](gateways-11-replay-into-readded-meter.md). The new device's readings then got `sequence_conflict`.

**Cause.** A restored cluster has a new id, so the Kafka source discarded the committed metadata, with the offsets of the removals. Its default group changes too.

**Fix.** A restore records its origin in each site's epoch: the backup's cluster id and highest topology version. The source inherits the offsets up to that version from the
origin's group, or from metadata that another restore of that origin has committed. Those of an unrelated cluster, or of later versions, could omit the wrong records.

**Limit.** If Kafka has expired that group, or `--group` differs, nothing is omitted.

**Cost.** An optional field in the site's epoch, and up to 40 bytes of metadata.

**Tests.** `PartitionReplayTest.aRestoredClusterInheritsOnlyTheRemovalsOfItsOwnHistory`. `connectors/recheck_2_replay_after_restore.py` passes, also with `--default-group`.
