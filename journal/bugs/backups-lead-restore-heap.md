# A restore refused checkpoints that a takeover accepts

The backups tester, a model, read it in the code, and the simulator confirmed it.

**Cause.** An upload was limited to a sixth of the heap and 1 GiB, and staging to a quarter. The error named no remedy.
Concurrent uploads that together exceeded a sixth also evicted each other, in every attempt.

**Fix.** Both use one limit, a quarter of the heap, and the error asks for a larger heap. After an eviction, the next attempt stages one group of a site at a time.

**Second fix.** A node could still create a checkpoint that an equal node refused, because the receiver held four whole arrays: the upload, the download, the file that it verifies and the seed's snapshot.
An upload now goes to a temporary file, which also ends the evictions, and the limit is a third of the heap. That is what the creator has held too: the state, its capture and the copy that it serves.
Streaming the download and the snapshot would gain nothing, since the state itself must fit.

Neither the refusal nor the new limit was run on real processes. A checkpoint takes about 40 B per meter, and [a topology](topology-exhausts-heap.md) needs 984 B, so only unsealed readings on a very small heap can reach it.

**Tests.** `BackupTest.aRestoreNamesTheHeapThatItNeedsAndSucceedsWithIt` and `nodesRestoreTheBackupOfNodesWithTheSameHeap`, with a simulated heap.
