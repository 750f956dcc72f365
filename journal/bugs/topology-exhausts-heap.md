# A topology that was too large exhausted the heap

**Found by** the developers of 0.3.0, models, as a known issue.

**Symptom.** `cluster init` of 600,000 meters on a node with 128 MiB did not return within 25 s, and the node exited with `OutOfMemoryError`.

**Cause.** Only a restore, a move of a site and a takeover compared the tables with the heap (`SeedHeapCheck`).

**Fix.** `node.status` reports the heap. `cluster init` checks each node before it sends the map, and `topology apply` before it takes a lock. `HeapCheck` counts the fixed arrays,
164 B per grid meter, against the same 65% of the heap. That is 253 B of heap per meter. The error names this minimum, and three times as much for traffic.

A takeover keeps its refusal, although it is an emergency. Its nodes also serve their own site, and a committed takeover repeats at each restart, so an overflow would turn one lost site into two.
A refusal costs a restart with a larger heap. A reconciliation is never refused, since it restores committed changes.

**Measurements** before the fix. One node, one run each, on shared cores. The traffic is a quarter of the meters per second for 6 s, unless stated.

| Heap, MiB | Meters | Transformers | Live heap after init, MB | With traffic | Now |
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

**What remains.** The limit is just above the largest topology that loaded, so it refuses nothing that ran. It therefore accepts topologies of 253 to at least 450 B per meter that crash later.
A tighter limit needs the size of views and the traffic. Gains below 1,000 sources and the replicas that a repair assigns are not checked.

**Cost.** A change that gives a node 1,000 sources or more takes one more round trip, or 2 s while such a node does not answer.

**Test.** `HeapCheckTest`, which also compares the estimate with the tables.
