# A restore refused checkpoints that a takeover accepts

The backups tester, a model, read it in the code, and the simulator confirmed it.

**Cause.** An upload was limited to a sixth of the heap and 1 GiB, and staging to a quarter. The error named no remedy.
Concurrent uploads that together exceeded a sixth also evicted each other, in every attempt.

**Fix.** Both use one limit, a quarter of the heap, and the error asks for a larger heap. After an eviction, the next attempt stages one group of a site at a time.

**Limit.** A node can still create a larger checkpoint than an equal node accepts. Refusing that backup would protect less.
`BackupTest.nodesRestoreTheBackupOfNodesWithTheSameHeap` shows it as an expected failure, with a simulated heap; it was not reproduced on real processes.
A lower factor only moves the gap: the receiver holds the upload, the download, the file that it verifies and the seed's snapshot as whole arrays.
The fix is to stream all four through files, which has not been attempted. A checkpoint takes about 40 B per meter and the tables over 164 B, so the limit on the tables usually applies first.

**Test.** `BackupTest.aRestoreNamesTheHeapThatItNeedsAndSucceedsWithIt`. It has no script.
