# copies-3: a restore onto a small heap was not refused

**Found by** the copies tester, a model.

**How it showed.** A node with 96 MiB accepted a backup of 500,000 meters whose largest file had 2 MiB, and exited with `OutOfMemoryError`. The backup stays intact.

**Cause.** The check covers one encoded checkpoint, not the decoded state of all of the node's partitions.

**Fix.** Before the commit, `RestoreHeapCheck` decodes one checkpoint at a time, and sums the sizes of its tables. The node refuses once that lower bound exceeds its heap.

**Open.** The bound is 119 MiB for this backup, which runs in 192 MiB. Nodes of 128 to 160 MiB still exit. An estimate with a margin would refuse restores that fit.
A node of 64 MiB exits during the staging. Takeovers and moves have no such check.

**Cost.** A restore decodes each checkpoint once more.

**Test.** `BackupTest.aRestoreIsRefusedBeforeItsCommitIfTheDecodedStateExceedsTheHeap`. On real processes, `recovery/copies_3_restore_exhausts_heap.py`, which is expected to fail with `--near-limit`.
