# A stalled backup omitted merged segments

Found by a model that tested 0.3.0. A backup that was paused for 40 s exited with 0, and its restore lacked 1,294 of 1,424 readings.

**Cause.** The backup's lease ends after 30 s without a renewal, and the nodes then delete the inputs of merges. The downloader took a file that no replica had for an evicted one,
and the writer never compared its files with the checkpoints' catalogs.

**Fix.** After an absent segment the writer captures all checkpoints again, and downloads only the files that it lacks. It stops once a pass finds no new absence, or after eight.
`Backup.findMissingSegments` then compares the written checkpoints with the manifest, and decides the exit status.

Renewing the lease from a second thread was not built: it does not cover a paused process, a lost connection or a node at its limit. Excusing a segment that has expired meanwhile
was not built either. The checkpoint would list a file that the backup lacks, and the restored cluster would report it as lost.

**Cost.** The command reads its checkpoints back four times. A further pass copies the checkpoints again.

**Test.** `BackupCompletenessTest.aStalledBackupHasTheReadingsOfSegmentsThatWereMergedMeanwhile`.
