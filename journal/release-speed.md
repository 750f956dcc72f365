# The speed of release 0.3.0

**Problem.** The target is twice Flink's readings per CPU-second, which is about 180 ns per reading on three nodes. No build with the store had had a `bench capacity` run.
The first one cost 1,250 ns. **The target is missed by a wide margin**; [Performance](../docs/performance.md#capacity) has the final figures.

## The profile beside the roofline

async-profiler on all three nodes, in the last window of `bench capacity --sites 1 --sequences timestamp`, at 5.8M readings/s on 32 idle cores. One run, before the sort and expiry changes below.
The shares are scaled to its 1,250 ns.

| | ns per reading | Prototype or floor |
|---|---|---|
| The owner applies and publishes | about 160 | 49, with one cache line per meter and per view |
| Successors apply | about 80 | None: a follower could only store, at the price of a [slower failover](warm-successors.md) |
| Receiving batches, and their verdicts | 85 | |
| The rest of the loops: replication, sockets, links, recording | 110 | 46 for everything but applying |
| Sealing: sorting 120, encoding 65 | 190 | 37, for four fixed columns in memory |
| Expiry: decoding, and folding into ranges | 365 | Not prototyped |
| Merging, and encoding the ranges | 75 | Not prototyped |
| Writing segments, on three nodes | 45 | |
| The collector, the compiler, checkpoints and the log | 140 | |

The store takes 675 ns, so the loops alone, at 435 ns, are over twice the target. Flink keeps no readings and does not sync.

Expiry was unexpected. A local cluster has 1 GiB per node, which the run fills in about a minute. Each expiry then rewrites all of a partition's ranges for a few readings per meter, and the
generator's skipped readings keep each meter at the limit of 16 ranges. A production node has larger segments, so it should pay less per reading; that was not measured.

## Final runs

79b21140 against 0.2.0 (4b3d09e4) and Flink, in this order in each of three rounds, on 32 cores. A cell has million readings/s, and million per CPU-second with the compiler.
The runs had timeouts of 190 and 150 s, which proved too short. The host delayed the machine's CPUs for 88 s in the first Flink run, and for 244 s in the next run.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Counters | 7.15; 1.17 | 6.74; 1.13 | 5.73; 1.10 |
| 0.2.0, counters | Timeout. Its last step saved 7.4M/s on 3.25 cores, at 1,041 ms | Timeout | Timeout. Its last step saved 8.5M/s on 3.21 cores, and failed |
| Flink; without its compiler | Not sustained: 1,184 ms | 10; 2.54; 2.76 | 10; 2.84; 3.10 |
| Timestamps | 4.91; 0.76 | Timeout | Timeout |
| 0.2.0, timestamps | 2.42; 1.00 | 2.83; 1.11 | Not run |

In an earlier sitting, one run of the commit `baseline` (834b5b8) saved 4.5M readings/s and 1.43M per CPU-second. So this release has a higher rate than that commit, and a higher one than 0.2.0 without sequences,
but on about twice the cores or more. It is the least efficient of the three.

Both timeouts of this release had passed a 3 s step at 6.1M or 7.6M/s. After steps above capacity, their 12 s windows failed down to 4.6M and 6.1M/s. Expiry starts at about that time, and owners may have moved; the cause was not traced.

The figure without sequences is no better than the profiled run's 0.80M, so the gains of the sort and of expiry below did not show in a whole run.

## Changes

The times of the store are thread CPU time on a busy machine, with both versions running at once. Its output is unchanged: the segments' checksums, and the ranges of 27M random readings, were equal.

| Change | Its own effect |
|---|---|
| A page is transposed once and encoded by column; a whole column is decoded without a branch per block; the merger compares series first | `SegmentBenchmark`: merges 126 and 108 ns to 100 and 82; a seal 156 to 152 |
| A seal appends rows to chunks, and sorts each chunk when it is read | 320,000 readings: 160 and 188 ns to 142 and 141. 125,000 readings: no gain |
| Expiry creates no sorter and no stream per meter | Folding alone: 93 to 62 ns with counters, 150 to 98 without, 490 to 235 with many gaps |
| A late reading allocates no record of marks | Those pages, of up to 40 B per meter, are gone from a heap dump. The total's change is within the spread between nodes |
| A source reuses its JSON reader, records acknowledgements without a lock, and has a young generation of 96 MiB | Not measured separately. 243,000 to 391,000 readings per CPU-second on four busy cores, in runs at different rates |
| An event carries its id's hash to the result's thread | 579,000 to 619,000 on idle cores, one run each |
| Current Kafka records are drained before a replay continues | Fresh after a restart at 500,000 records/s: 24.3 to 6.5 s, one run each. The backlog's rate stayed at 228,000/s |
| A CSV row's letters are copied only if they could form a header | That copy was 1.7% of the samples of `bench http`. Not measured afterwards |

## Wrong guesses

- **That twelve pending polls limit the Kafka backlog.** The profiles show a busy source and no waiting. The actual fault was the reverse: one poll of 5,000 current records alternated with 15 ms of replay,
  so above about 250,000 records/s the current records fell behind. The backlog's rate includes the JVM's start and its uncompiled code, and nodes pace backfill to 45% of their loops. Which of those binds was not isolated.
- **That HTTP's cost is text.** At 500,000 readings/s, parsing was 9% of the samples and routing 6%. The loops' other work was 35%, the compiler 20%, the store 15% and Vert.x 8%. Removing all text handling would not reach half the target.
- **That the first two counter runs showed the capacity.** Each was the first on a new virtual machine, and had 450 ms of lag at 2M readings/s, where a later run had 103. In the one whose logs were kept, a node was judged slow, groups changed
  their leader 63 times, and the search ended at 2.7M/s. The suspected cause is the machine's slow first access to memory, so later runs start after 48 GiB have been touched.
  It also shows that moving owners near saturation costs seconds of lag.

## Not built

| Idea | Why not |
|---|---|
| Sorting a seal column by column, in 32 bits | An estimated 30 ns, for a new interface to batches. [An earlier attempt](store-sealing.md#groups-instead-of-blocks) lost |
| Merging by column, without rows | An estimated 40 ns, for a second merger |
| Batches above 12,288 events | That limit [bounds a task](status-sweep.md) |
| Freeing pages of probations | With 0.5% late readings, an estimated 70% of the pages are in use at any time |
| Expiring without decoding the values, and ranges in levels instead of one rewritten segment | The largest remaining item. It changes what a look-up reads, too late for this release |
| A source's results in arrays instead of objects | A cache miss per result is about a tenth of its CPU. The consumer, the parser and the id look-up take a fifth each, so the target would stay out of reach |

The source rows take 160 B of the heap per meter. The rest is unsealed readings (30 B), a checkpoint's copies (40), probations (25), the owner's marks and chain (50), ids, views and the process itself.
Reaching 250 B needs [narrower rows](apply-path.md#not-built) too.

The growth test of 20M meters on 120 servers was not run, and the commands and clients were not timed again.
