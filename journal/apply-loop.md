# The loop that applies events

## Problem

After [large batches](large-batches.md), a reading cost 378 ns at capacity, and twice Flink's rate needs about 195. Until then
the breakdown had been an estimate. The first column below is a profile of the measured window itself.

`perf` on the three nodes of `bench capacity --sites 1`, in ns per reading, one run each. Both ran on 8 to 12 Zen 5 cores of a
machine with other work. [Gains](gains.md) has each change's alternating runs.

| | b2aac48 | a29d4e3 |
|---|---|---|
| Loading 96 B rows, on three replicas | 67 | 43 |
| Decoding, on three replicas | 31 | 20 |
| Duplicate detection and applying: the owner | 62 | 31 |
| The same on two followers | 23 | 19 |
| Gaps of the 2% of readings that are late or repeated | 14 | 16 |
| Rescans of extremes | 12 | 17 |
| Sorting at the owner | 15 | 17 |
| Copies and checksums in the JVM | 30 | 25 |
| The kernel: sockets, page cache and fsync | 53 | 55 |
| Rows to regions, snapshots, collection, compilation and small items | 71 | 69 |
| All | 378 | 312 |

The first column's row loads include those for rescans, which the second counts as rescans.

## What was kept

| Change | Reason |
|---|---|
| One loop detects duplicates and applies (0e3abca) | Three passes each computed the row's offset and checked it. The loop now stays within one view, so the view's checks leave it too |
| Stages of 256 events (0e3abca) | Each short loop has a fixed cost, which 64 events did not cover |
| Rescan a view when a dense batch leaves it (62db1aa) | At publication its rows had left the cache |
| Constant widths in the decoder (fbb1a6b), and loading columns in runs of 4,096 (72009a4) | A stage's part of a column is too short for the processor's prefetcher |
| Large entries are written from their own arrays (803c225) | Saves one copy per replica on the event loop, and the log's buffers stay small |
| Gaps are loaded per stage (184a6e0) | See below |

**Timestamps as sequences** are the default for a reading without `sequence`, and no benchmark had covered them. Each such
reading leaves a gap, and missed the cache four times in turn on every replica. With 4,096 readings per round, owner and follower
took 490 and 248 ns, and now 312 and 115. Backfill takes the same path.

## A gain that a node did not show

The fused loop made `PartitionBenchmark` a quarter faster, and a node no faster. The node's machine code had moved nothing out of
the loop. Three guesses followed, each tested on a running cluster:

1. Shared branches such as `if (!suspended)` hid the checks from the compiler (b144e67). One run improved and the next did not.
2. A loop-invariant status made the compiler give up after its first stale source. The deoptimization log showed no such event.
3. Sparse batches had taught the compiler that the loop ends after one event. Keeping them out changed nothing by itself.

The cause was size. A starting node sees silent and stale meters, which the microbenchmark never has, so C2 inlined those branches of
`addInput` twice. It then reached its node limit for inlining, and left calls in the loop or skipped its optimization: 14 to 23 kB
of code instead of 7. The loop now has a cursor class whose status is constant (a29d4e3), and its share fell from 13-16% to 8%.
Check the size of `applyRunInView` in a real node after changing it.

## What was rejected

| Idea | Measured | Verdict |
|---|---|---|
| Read rows a few lines per event, so that the prefetcher overlaps them with the work (89e6879, reverted by 33cb284) | In a C model, 16 ns per event against 28. In Java, owner and follower took 75-83 and 24-28 ns against 65-78 and 18-22 | The reads still stalled, with huge pages too. Cause not found |
| Rows of 64 B instead of 96 | Padding them to 128 B costs 5 ns on the owner and 4 on a follower | About 13 ns, for moving a source's sequence and timestamp out of the application's fields |
| Direct I/O | A 2 MiB commit takes 260-300 µs of CPU instead of 470-490, and a 16 KiB one 40 instead of 58-74 | 5 ns per reading; the earlier estimate was 15 to 20 |
| Keeping more released segments | Zero-filling was 6% of one profile | That window had a growing log. At a constant rate, nearly all segments are recycled |
| Bit widths, or a table of outliers per column | Not built | About 13 B instead of 16, which saves an estimated 15 to 20 ns and gives half of it back in decoding |
| Followers that merge several entries by range of rows | Not built | It would load a row once for several readings. Gap budgets and feed references depend on the order across sources, so replicas could diverge |

The microbenchmark figures on this page are from builds that ran at the same time and shared one core, so that they met the same
noise. Run one after the other, two runs of one build differed by up to 60%.

## The bottleneck

Each node's event loop is saturated, and no item exceeds a fifth. Moving 16 B to three disks costs 80 ns in the JVM and the
kernel, and touching a 96 B row on three replicas 43. With decoding, that is three quarters of the target before any reading is
applied. Flink applies a reading once, and its brokers do not sync. Twice its rate would need followers that do not apply, and
[their failover is too slow](large-batches.md#options).

## Untried plans

Shares of all server samples in 5 s of `bench capacity --sites 1` on 28ee8d8f, at 5.5M readings/s and 550 ns per reading with the profiler.
They overlap, and cover all three replicas. [Owner loops](owner-loops.md) has the results of those for the owner.

| Item | Share | Plan |
|---|---|---|
| Followers apply entries | 26% | Followers that only store. Another 5% prepared takeovers from leaders that were merely busy |
| Late and repeated events, 2% of the readings | 11% | Each follows a location, a slab, a header and a page in turn. Load them per stage, as 184a6e0 did for the former tracker |
| Loading source rows | 10% | Rows of 64 B; huge pages |
| The owner's loop over common events | 8% | A hidden class per source and view type, with constant masks and strides. Partitions must share it, or each compiles its own |
| Decoding | 6% | Decode only the fields for `isPlausible`, and validate only the columns whose headers do not prove them valid |
| `submit`: plausibility, sorting and rewriting | 5% | Log the batch unchanged and decode it in sorted order. While followers apply, each would have to sort too, since gap budgets depend on the order |
| Rescans of extremes | 4% | Scan a view's range of handles instead of its list |
| Publishing | 4% | Compare and carry only the fields that `addInput` wrote |

A column's header is too coarse to decide plausibility: one last gasp widens the voltage column to three bytes, which span the no-data codes.
