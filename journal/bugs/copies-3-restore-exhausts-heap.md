# copies-3: a restore onto a small heap was not refused

**Found by** the copies tester, a model.

**How it showed.** A node with 96 MiB accepted a backup of 500,000 meters whose largest file had 2 MiB, and exited with `OutOfMemoryError`. The backup stays intact.

**Cause.** The check covers one encoded checkpoint, not the decoded state of all of the node's partitions.

**First fix.** Before the commit, the node decoded one checkpoint at a time, and refused once the sum of the tables exceeded its heap. That sum was 119 MiB for this backup, which ran in 192 MiB,
so nodes of 128 to 160 MiB still exited. One of 64 MiB exited during the decoding. Takeovers and moves had no check.

**Second fix.** A checkpoint's description states the size of its tables, so only older formats are decoded. `SeedHeapCheck` adds the node's other partitions, applies to every seed, and allows the 65% of the heap
that `HeapBudget` plans with.

**Test.** `BackupTest.aRestoreIsRefusedBeforeItsCommitIfTheDecodedStateExceedsTheHeap`. On real processes, `recovery/copies_3_restore_exhausts_heap.py`, also with `--near-limit`.
