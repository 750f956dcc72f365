# A rollback stopped every partition if the refused setting had no default (votes-1)

**Found by** the votes tester, a model.

**Symptom.** Version 1 requires `factor` of at most 5, and the operator set 50 under version 2. Back on version 1, every replica stopped in `createTypes`.

**Cause.** To load a state, a replica could only omit refused keys. The former settings were at the end of the snapshot, after the graph that needs them.

**Fix.** They are part of `PartitionState`, precede the graph, and reach `ActorTypes`. Queries use those of the node's partitions.

**Cost.** The list has moved within snapshot version 3. Code outside the partitions does not have it: until the key has a valid value, `cluster set` refuses other keys,
and `topology apply`, `rebuildGraph` and sources get the refused value.

**The same mistake.** A version that has never run has no former value, and `cluster set` did not restart its replicas. They now load the archived version's state with the map's
settings, and a checkpoint with those of its activation. Without the archive they stay stopped until the former version runs again.

**Tests.** `IncompatibleVersionTest.rollbackRevertsASettingWithoutADefault` and `newVersionThatRequiresASettingWaitsForIt`. `operations/votes_1_rollback_with_required_setting.py`.
