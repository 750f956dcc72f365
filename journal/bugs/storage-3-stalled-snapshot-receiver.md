# One stalled disk kept another node from recovering

Found by the storage tester, a model. A node with an empty directory got no snapshot for 90 s while a spare's disk was stalled.

**Cause.** The spare held both of the leader's snapshot transfers, which ended only on silence.

**Fix.** 2 s after a receiver has every chunk, the leader frees the snapshot and the transfer. It keeps the log that follows, so a slow disk needs no second snapshot.

**Cost.** A stalled receiver can hold one snapshot per group in memory.

**Tests.** `StalledDiskTest.stalledReceiverDoesNotHoldTheSnapshotTransfers`. `storage/stalled_disk_blocks_recovery.py` passes.
