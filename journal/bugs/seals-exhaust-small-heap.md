# Overload exhausted a small heap

**Found by** the core tester, a model, with real processes on fd19e1b2.

**How it showed.** With a topology at 90% of the heap's limit, HTTP clients sent three to five times the usual rate. Nodes ended with `OutOfMemoryError`, once all three of a site:
in 3 of 3 runs with 192 MiB, 5 of 11 with 256 MiB, and 1 of 3 with 512 MiB.

**Cause.** The limits on unsealed readings were constants. A seal expands up to 524,288 readings to 50 MiB, two can run at once, and the index of the unsealed batches took up to 42 MiB.

**Fix.** Below 1 GiB, `Sealer.scaleToHeap` lowers the size of a seal, its trigger, and the backlogs at which backfill and all writes are refused. Two seals then take a tenth of the heap.
The tester's load then passed twice with 192 MiB, and once with 512 MiB on three nodes.

**Cost.** A small node writes more and smaller segments.

**Limit.** The backlog is bounded per partition, and a follower repeats a seal at its owner's size. Larger heaps near their limit, and replicas with unequal heaps, were not tried under overload.

**Test.** `SmallHeapSealTest`.
