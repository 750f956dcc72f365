# A backup omitted corrupt segments, and claimed every event

Found by a model that tested 0.3.0. With a flipped bit in each segment of a one-node site, `cluster backup` and `cluster restore` exited with 0 and claimed every acknowledged event.
The restored cluster listed no reading. `take-over-site` and `move-site` were as silent about missing segments.

**Cause.** No command compared its result with the catalogs.

**Fix.** What a backup lacks is derived from its checkpoints, so that also a backup of 0.3.0 is checked. `HistoryAudit` compares each owner's catalog with the files of the
site's nodes after a restore, a takeover and a move. All four commands name the missing rows. They exit with 1, except for a takeover from the standby, which has no better copy to use.

An incomplete backup still gets its manifest, since it may be the only one. A loss that an operator has acknowledged is stored in the manifest (version 4) and only mentioned:
otherwise every backup would fail until a lost segment of events expires, after 400 days.
A manifest of 0.3.0 has no such list, so its restore at first exited with 1 for an acknowledged loss. The restored owners have the checkpoints' acknowledgements, and are now asked too.

**Cost.** One request per replica at the end of each command.

**Tests.** `BackupCompletenessTest.aBackupAndItsRestoreNameACorruptSegmentUntilItsLossIsAcknowledged`, `HistoryTransferTest.takeOverWithoutSegments` for the takeover, and `test_backup.py` for the exit status.
