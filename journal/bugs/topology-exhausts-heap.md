# A topology that was too large exhausted the heap

**Found by** the developers of 0.3.0, models, as a known issue.

**Symptom.** `cluster init` of 600,000 meters on a node with 128 MiB did not return within 25 s, and the node exited with `OutOfMemoryError`.

**Cause.** Only a restore, a move of a site and a takeover compared the tables with the heap (`SeedHeapCheck`).

**First fix.** `node.status` reports the heap. `cluster init` checks each node before it sends the map, and `topology apply` before it takes a lock. `HeapCheck` counts the fixed arrays,
164 B per grid meter, against the same 65% of the heap. That is 253 B of heap per meter. The error names this minimum, and three times as much for traffic.

A takeover keeps its refusal, although it is an emergency. Its nodes also serve their own site, and a committed takeover repeats at each restart, so an overflow would turn one lost site into two.
A refusal costs a restart with a larger heap. A reconciliation is never refused, since it restores committed changes.

**Measurements** before the fix. One node, one run each, on shared cores. The traffic is a quarter of the meters per second for 6 s, unless stated.

| Heap, MiB | Meters | Transformers | Live heap after init, MB | With traffic | First fix |
|---|---|---|---|---|---|
| 128 | 100,000 | 2,000 | 36 | 62 MB | accepted |
| 128 | 150,000 | 3,000 | 62 | 83 MB | accepted |
| 512 | 600,000 | 12,000 | 187 | 271 MB | accepted |
| 128 | 300,000 | 6,000 | 98 | out of memory | accepted |
| 128 | 400,000 | 8,000 | out of memory | | accepted |
| 128 | 500,000 | 10,000 | out of memory | | accepted |
| 128 | 600,000 | 12,000 | out of memory | | refused |
| 128 | 450,000 | 200 | 110 | out of memory | accepted |
| 256 | 1,000,000 | 400 | 227 | out of memory at 20,000 readings/s | accepted |
| 256 | 1,150,000 | 400 | out of memory | | refused |

The last column follows from the formula; the refusal of 600,000 was also run.

That limit was just above the largest topology that loaded, so it accepted topologies that crashed later. The advice of 800 B per meter was wrong too, as the third row below shows.

**Second fix.** The limit is now that of a node with traffic: six times the fixed arrays, 984 B per meter, and 8 KiB per view. The catalog applies the meters' part to each replica that it assigns, since the replacement of
a dead node can double a node's meters. It accepts a spare with as much heap per meter as a present replica: a model that tested the fix saw that an equal node could otherwise replace none after an upgrade or a takeover.
A node that hosts a second site needs four times its measured tables. A restore keeps 65%, so that the original heaps suffice.

One node on three shared cores, one run each, with `load --sequences mixed --check` for 25 or 30 s. Each meter reported every 2 s, and every 3.4 s in the row with 512 MiB.

| Heap, MiB | Meters | Transformers | Live heap after init, MB | With traffic | Now |
|---|---|---|---|---|---|
| 128 | 230,000 | 92 | 55 | out of memory | refused |
| 128 | 220,000 | 4,400 | 69 | out of memory | refused |
| 128 | 165,000 | 3,300 | 50 | out of memory | refused |
| 512 | 680,000 | 13,600 | 190 | 318 MB | refused |
| 128 | 50,000 | 10,000 | 47 | 80 MB | at the limit |
| 128 | 116,000 | 2,320 | 40 | 86 MB | at the limit |
| 128 | 135,000 | 54 | 37 | 85 MB | at the limit |
| 256 | 233,000 | 4,660 | 68 | 138 MB | at the limit |
| 256 | 271,000 | 108 | 69 | 135 MB | at the limit |

**What remains.** The limit is an estimate for the grid's rows and that rate. It does not count long ids, the state of rules, or gains below 1,000 sources in one change, and a node can restart with a smaller heap.

**Drains.** A drain at first took a node without the heap if the catalog allowed no other. It allows none in the round before the nodes' capacities arrive, so that could be any drain.
The catalog now applies the heap's limit to a drain too, and `drain-node` and `remove-node` refuse beforehand if a partition would lose a replica for that reason.

**Files of changes.** A model that tested the second fix moved 1,750 transformers at a time with `--changes` onto a node with 128 MiB. The changes passed, and the node ran out of heap, also after a restart.
Such a plan reads only some of a partition's views, and the check counted those. Each partition's description now states its number of views. That includes its remote inputs, which `cluster init` omits, so a node near the limit may pass init and then gain nothing.

**Cost.** A change that gives a node 1,000 sources or more takes one more round trip, or 2 s while such a node does not answer.
A large heap with 800 to 1,150 B per meter ran, and now cannot gain meters. A takeover needs about three times the former heap.

**Test.** `HeapCheckTest`, which also compares the estimate with the tables, and `BackupTest.aRestoreOrTakeoverIsRefusedBeforeItsCommitIfTheTablesNearlyFillTheHeap`.
