# A backup exhausted an owner's heap (backups-9)

Found by the backups tester, a model. A node with 100 MB of checkpoints and a heap of 640 MiB exited.

**Cause.** By reading: buffers grow by doubling, and the limit of a sixth of the heap counted only their used length.

**Fix.** A buffer is trimmed if it exceeds its checkpoint by over an eighth.

**Cost.** One more copy of a checkpoint that has outgrown its buffer.

**Tests.** None in the simulator, which has no heap per node. On real processes, `recovery/backups_9_backup_exhausts_heap.py` passes.
