# A restored partition ignored `cluster set` (backups-4)

Found by the backups tester, a model. After the restore of a backup that overlapped a change of a setting, the next change had no effect.

**Cause.** The checkpoints had a later revision than the manifest's map.

**Fix.** The backup reads the catalogs again after the checkpoints, and starts again if a setting has changed. Existing backups are not
repaired.

**Cost.** One more request per site.

**Tests.** `BackupTest.theCheckpointsOfABackupHaveTheSettingsOfItsMap`. On real processes,
`recovery/backups_4_setting_changes_during_backup.py` passes.
