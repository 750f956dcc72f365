# The first fixes after 0.3.0 caused new bugs

**Problem.** Each fix had a test that failed without it, its first script passed, and most had a simulator workload that caught the planted bug. That did not show what else the fix had changed.

**Method.** Four models that had written none of the code each read one group of changes, and tried for 15 to 30 minutes to break it on real processes. They ran each find on 0.3.0 too.

| Changes | Finds | Of those, new since 0.3.0 |
|---|---|---|
| The restart fence, backups and expiry | 4 | 3 |
| Rules and dispatching | 6 | 4 |
| Acknowledgements, lost segments and moves | 4 | 3 |
| Shown values and sources | 4 | 4 |

Most new bugs were a safe wait that lasted too long or reached too far: a reading, a move or a rule that waited for something which would never come. The simulator's workloads had been written with the fixes, and shared their assumptions.

**Not tested in this way:** the event log's changes, the file readers, the heap and disk limits, and the fixes of these 18 finds.

**Tests that changed.** The same models read the changed tests. They found five places weaker: a case of `DispatcherTest`, the closed-loop workload's automatic confirmation, the handling of a refused `remove-node`,
`HistoryTransferTest` and the generator of `PartitionPropertyTest`. [A later reading](changed-tests-after-the-storm.md) covers the later changes to those, and the changes to `RebootTest`, `MoveBudgetTest`, `TopologyReaderTest`, `IngestCommandsTest` and `EventMappingTest`.

`RebootTest` expected an earlier timestamp to replace a live reading after a recorded restart, which is now the wrong outcome. It lets that reading expire first.

`StalledChangeTest.thePreparedEditOfAWaitingCommandIsKept` assumed that site c had not prepared its edit when the command was disconnected from it. After a shift of timing one partition had, and rightly discarded it.
The set-up now delays the path to that site. That reading covers it too.

Seed 266 of `ground-truth` failed on c2c65aa3, by [an error in the oracle](bugs/open-seeds.md).
