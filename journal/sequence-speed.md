# The cost of event identity

## Problem

Late and repeated events are 2% of the benchmark's readings, and took 11% of the servers' CPU at capacity. Each decoded a header and a
page through two indexes: four dependent cache misses and about 1 µs. A filled gap left its page allocated for ever. Snapshots visited those records
in random order, which mattered once a checkpoint was due every few readings. At capacity a meter reports every 130 to 400 ms, so without sequences
it counted as a fast source and kept every step.

The floor is one miss per rare event, or 1.5 ns per reading. A ring adds one prefetched miss per reading, and 16 steps of 8 bits to a checkpoint.

## Options

| Question | Option | Verdict |
|---|---|---|
| A counter's recent gaps | A bitmap in the row that shifts with each event | Not built: work on the common path, and a column that packs badly |
| | **A bitmap at a fixed sequence, in a 32 B summary** | The common event does not touch it |
| Headers | **The summary replaces the header of a source with one history and one range** | A snapshot reads it sequentially |
| Rings in a snapshot | **The shortest step and a common width** | 19 B instead of 32 |
| Many fast sources | Keep every step | 335 B per source after 120 readings |
| | Every step up to 1,125 ms is usual (d3d14ef8) | Replaced: it also dropped gaps that the timestamps do show |
| | **Allow 200 ms of jitter, and let a client mark the batches that follow a refusal** (eaf0a5ce) | Applies from 8,192 fast sources in a partition |

## Measured

The tracker alone: 700,000 sources in random order, the benchmark's mix, on an 8-core virtual machine. One process each; the times are its
second, third and fourth 30 cycles.

| | ns per event, a4fed3b6 | d3d14ef8 | Snapshot B per source | ns per source to write it |
|---|---|---|---|---|
| Counters, in order | 19, 19, 18 | 19, 19, 19 | 13 → 2.9 | 91 → 14 |
| Counters, with the mix | 34, 35, 34 | 18, 18, 19 | 20 → 3.0 | 235 → 13 |
| Timestamps every 2 s, in order | 51, 51, 33 | 36, 38, 47 | 47 → 25 | 140 → 35 |
| With the mix | 57, 61, 74 | 48, 55, 59 | 56 → 32 | 180 → 94 |
| Every 400 ms | 269, 392, 322 | 107, 110, 90 | 337 → 55 | 630 → 237 |
| Every 130 ms | 479, 474, 371 | 61, 42, 38 | 335 → 28 | 463 → 59 |

In profiles of a cluster with counters, rare events then had 0.4 to 1.2% of the samples, and the tracker's snapshots 0.2 to 0.9%.

## What the tracker alone did not show

A constant rate hid five ways in which a whole fleet left the common path. Each made `bench capacity --sequences timestamp` fail at rates that it had passed.

| Trigger | Effect | Change |
|---|---|---|
| The rate falls, and the usual step may rise only after an hour | Every event moved one step to a page: 68% of the samples, and 0.7M readings/s after 2.5M | Such steps leave a ring at a time (7ed57c44) |
| An overload delays readings by 5 s | Every source kept every step. Checkpoints and logs grew until the disks were full, after a pass at 7.6M/s | A large fast fleet tolerates 60 s (78b479d8) |
| The rate falls by a fifth | About 40% of the steps were gaps: 19% of the samples | Its usual steps reach to nearly twice the interval (e2adb74b) |
| The rate rises | 16 readings later every source was decoded in one cycle, at 0.85 µs each. Five runs stalled at 3.9M/s | A series of short steps ends at a pseudorandom one. Two runs then passed that step |
| The client refuses readings | Its mark covered a window of time, so most steps stayed exact: 27% of the samples, and full disks after a pass at 8.1M/s | It marks only a refused source's next event (8b37e5b2). Later runs still collapsed |

Two attempts at the rising rate failed. A test without branches (e2adb74b) assumed a deoptimization; the stall stayed, and it was replaced. Judging the ring earlier, at an
index that varies by handle, turned the older steps into gaps: 35% of a phase's events were rare instead of 13%.

**The target is missed, and overload can still be lasting.** On 8-core virtual machines, where counters reached 15.9M/s at 157 ns per reading:

| Build | `bench capacity --sites 1 --sequences timestamp` |
|---|---|
| 8b37e5b2 | 4.7M/s at 570 ns |
| 24bbfffb, profiled | Passed 7.6M/s at 390 ns, failed 9.5M/s, and never recovered |
| The same with `--rate 4000000`, twice | Failed 8M/s, and then 4M/s. Counters reached 8.4M/s |
| A usual step that falls without decoding; reverted by the commit after it | 2.2M/s in one run; the other never recovered |

In the two runs that never recovered, the servers ended up idle while the generator used 4 to 8 cores. That was not examined. These are profiles of all servers in the
second row, 7 s each, scaled to the cost of the step that ended in them:

| ns per reading | Passing, 7.8M/s | After the overload, 8.0M/s |
|---|---|---|
| Events that decode a history | 36 | 67 |
| Events near the head, gaps included | 16 | 28 |
| The rest of the rare path | 9 | 20 |
| Rings of common events | 27 | 20 |
| Writing and restoring sequence state | 18 | 18 |
| The rest of applying | 123 | 92 |
| Compiler; collector | 31; 7 | 8; 5 |
| Log, sockets and all else | 123 | 99 |

Sequences thus cost 106 to 153 ns directly. The rest is also dearer than with counters, presumably because batches are half as large. The search changes the fleet's
interval every four seconds, which keeps 2 to 9% of the events rare. The cost at a constant high rate was not measured on a cluster.

A source that reports less than once a second and slows down by 25 to 100% still keeps every step for an hour.

## Backfill

`bench backfill --sites 1 --meters 500000 --sequences timestamp` sends 45M readings in random order beside 250,000 current ones a second. One run each on the same
machine, with other changes to the data path between them. Every run's sums were exact.

| Build | Lag p99 ms; before the backfill | Stale reads | Backfill per second | Longest collection, ms |
|---|---|---|---|---|
| A window per partition; followers apply | 1,053; 73 | 2,408 | 231,000 | |
| Followers store; a late event rewrites three entries; pacing | 1,352; 60 | 1,010 | 433,000 | 357 |
| The same, with the log off the heap (0dab8f11) | 72; 48 | 0 | 237,000 | 51 |
| Pages in arrays of a heap region; the partitions spread during the run | 157; 53 | 0 | 457,000 | 19 |
| The same, on one owner (cb677cdf) | 59; 42 | 0 | 130,000 | 17 |

The window aimed at 50 ms of delay, so it saturated the loop by design. Refusing batches to lower the rate would send each several times. The node instead delays
its replies, and sets the rate by its loop's CPU time. The remaining stalls are checkpoints: a partition's grows to about 25 MB, and takes 24 to 32 ms to write.
