# `cluster restore` reported success and restored nothing (backups-6)

Found by the backups tester, a model. It ran on a cluster that had been restored from the same backup, and had changed since.

**Cause.** Every such cluster counted as an interrupted restore.

**Fix.** The command refuses if the topology or the settings differ, or if a running node has applied an event. Otherwise it says that an
earlier command did the restore.

**Cost.** None.

**Tests.** `BackupTest.aRestoreIsNotRepeatedOnceItsClusterHasChanged`. On real processes,
`recovery/backups_6_restore_onto_running_cluster.py` passes.
