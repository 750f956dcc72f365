# A rollback after a new setting stopped every partition (lifecycle-1)

**Found by** the lifecycle tester, a model.

**Symptom.** Version 2 added a setting, and the operator set it. Back on version 1, no event was saved, and no command could remove the key.

**Cause.** A replica created its types from the logged settings, so version 1 could not even load the state.

**Fix.** A replica loads the state without the keys that its version refuses, and does not serve it. The activation gives those keys the state with which
that version last ran in the partition, and keeps all others. A version that never ran there has no such state, and a default could change its rows unnoticed. It
waits for `cluster set`, which now has `--remove`.

A refused key also made the catalog refuse every later setting, kept thresholds from partitions, and failed queries. All of them use `AcceptedSettings` now.

**Cost.** Activations and snapshots hold the settings of up to eight versions. A partition that a split created under version 2 waits for the command.

**Tests.** `ApplicationUpgradeTest.rollbackRevertsOnlyTheSettingsThatItsVersionRefuses` and `newVersionThatRefusesASettingWaitsForItsRemoval`.
`operations/lifecycle_1_rollback_after_new_setting.py`.
