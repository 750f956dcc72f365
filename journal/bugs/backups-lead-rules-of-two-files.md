# A backup during `rules apply` had rules of both files

The backups tester, a model, read it in the code, and the simulator confirmed it.

**Cause.** Partitions are copied at different times, and only the topology and the settings were compared.

**Fix.** The backup lists the rules before and after its checkpoints, and starts again if they differ.

**Cost.** Two requests per partition.

**Limit.** After an interrupted `rules apply`, the cluster itself has rules of both files, and so does its backup.

**Test.** `BackupTest.aBackupDuringRulesApplyHasTheRulesOfOneFile`. It has no script.
