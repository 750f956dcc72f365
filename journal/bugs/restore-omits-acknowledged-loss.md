# A restore of a 0.3.0 backup did not name an acknowledged loss

Found by a model that tested an upgrade. `cluster restore` printed "restored every event", although the backup lacked a segment whose loss was acknowledged.

**Cause.** The message counted the manifest's acknowledged losses, and a manifest of 0.3.0 has no such list.

**Fix.** It counts every listed segment that the backup lacks.

**Test.** `BackupCompletenessTest.aBackupAndItsRestoreNameACorruptSegmentUntilItsLossIsAcknowledged`.
