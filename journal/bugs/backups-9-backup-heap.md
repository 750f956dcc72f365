# A backup exhausted an owner's heap (backups-9)

Found by the backups tester, a model. A node with 100 MB of checkpoints and a heap of 640 MiB exited.

**First guess.** Buffers grow by doubling, and the limit counted only their used length. Trimming them did not fix it.

**Cause.** By a heap dump: besides a sixth of the heap in entries, one reusable buffer per partition stayed outside the limit, which was another 100 MB. Entries over the limit were dropped, so a backup and a standby's copy could also evict each other's checkpoints.

**Fix.** `CheckpointCache` counts entries and spare buffers against one eighth of the heap. A created checkpoint beyond that moves to a temporary file, and the next one waits for that write.

**Tests.** `BackupTest.checkpointsBeyondTheHeapShareAreServedFromTemporaryFiles`. On real processes, `recovery/backups_9_backup_exhausts_heap.py` failed at the first backup, and now completes eight.
