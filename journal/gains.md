# Each change's own gain

## Problem

Most speed commits after `baseline` had only a profile, a single run, or a total that they shared with other commits. So it was
not known which of them pay for their code.

## Method

Each commit ran against its parent with the same arguments, alternating, three times each. The tables list the runs in order.

| Machine | |
|---|---|
| 32 | An idle 32-core AMD EPYC virtual machine. Three or four pairs ran side by side, each cluster pinned to 8 cores. They shared the last-level cache and one disk |
| 8 | Separate 8-core virtual machines, one pair at a time on each. They differ in speed by up to a factor of two |

Compare figures only within a line. A percentage is the change of the median, and verdicts use the unrounded figures.

| Verdict | Meaning | Chance if the change does nothing |
|---|---|---|
| **Gain**, **Worse** | The ranges of the two builds do not overlap | 5% each |
| Better median, Worse median | The commit's median is outside the parent's range, but the ranges overlap | 15% each |
| Within the noise | The commit's median is inside the parent's range | 60% |

With over 100 lines, several bold verdicts are therefore chance. Trust those that are large, or that a second benchmark repeats.
Three runs cannot show a gain of a few percent. `PartitionBenchmark` lasts only seconds with large batches, and one build then varies by up to a factor of two.

Times are in ms unless stated. "Cores" and "k per CPU-s" leave out the JIT compiler; "M per CPU-s" includes it. Older builds got the
benchmark's compiler probe from 9610a6d on both sides. A semicolon separates changes that share a commit, and so a figure.

## The engine, batches and the log

| Commit | Change | Benchmark | Machine | Figure | Parent | With the change | Verdict |
|---|---|---|---|---|---|---|---|
| 83b12b7 | Flat link arrays; staged loads in publishing | readings 400 | 32 | owner ns | 709, 708, 788 | 527, 500, 508 | **Gain, -28%** |
| 278105c | Copy a view's row only while it is dirty | readings 400 | 32 | owner ns | 622, 694, 506 | 569, 565, 653 | Within the noise |
| e4e2224 | Slots in flat arrays | steady | 32 | cores | 2.73, 2.75, 2.65 | 2.70, 2.69, 2.74 | Within the noise |
| f3f22ef | Load source rows in a loop of their own | readings 400 | 32 | follower ns | 113, 85, 78 | 77, 86, 81 | Within the noise |
| 940991d | Short loops; sorting by view; followers apply in runs | readings 4096 | 32 | owner ns | 340, 293, 310 | 266, 262, 389 | Better median, -14% |
| | | | | follower ns | 74, 68, 63 | 52, 34, 45 | **Gain, -35%** |
| | | capacity | 8 | M per CPU-s | 1.09, 1.01, 1.06 | 1.09, 1.08, 1.27 | Better median, +3% |
| | | burst | 8 | cores | 0.83, 0.87, 0.89 | 0.76, 0.86, 0.79 | Better median, -9% |
| 4d8591f | Batches grow under load; deferred publishing; rarer snapshots | capacity | 8 | M per CPU-s | 1.08, 1.06, 0.99 | 1.41, 1.18, 1.40 | **Gain, +32%** |
| | | burst | 8 | cores | 0.97, 0.96, 0.99 | 0.90, 0.91, 0.89 | **Gain, -8%** |
| 1c43a1b | Stream dense rows; forced inlining | readings 30000 | 32 | owner ns | 249, 164, 192 | 131, 130, 146 | **Gain, -32%** |
| | | capacity | 8 | M per CPU-s | 0.91, 0.90, 0.86 | 0.93, 0.87, 0.86 | Within the noise |
| | | burst | 8 | cores | 1.14, 1.19, 1.23 | 1.08, 1.09, 1.29 | Better median, -8% |
| ee4154b | Free gap blocks; recycle segments | capacity | 8 | M per CPU-s | 1.65, 1.68, 1.72 | 1.99, 1.77, 2.09 | **Gain, +18%** |
| | | burst | 8 | cores | 0.87, 0.88, 0.89 | 0.96, 0.87, 0.82 | Within the noise |
| 4b664e2 | Batches of up to 100,000 events; slow start | readings 80000 | 32 | owner ns | 99, 114, 100 | 92, 82, 98 | **Gain, -8%** |
| | | capacity | 8 | M per CPU-s | 1.66, 1.73, 1.95 | 1.79, 1.76, 1.70 | Within the noise |
| | | burst | 8 | cores | 0.69, 0.66, 0.63 | 0.67, 0.71, 0.69 | Within the noise |
| | | | | lag p99 | 281, 300, 391 | 394, 469, 406 | **Worse, +35%** |
| 6bdfa58 | A follower does not copy a large entry | readings 30000 | 32 | follower ns | 28, 31, 30 | 29, 25, 29 | Within the noise |
| | | capacity | 8 | M per CPU-s | 1.86, 1.48, 1.50 | 1.55, 1.64, 1.68 | Within the noise |
| | | burst | 8 | cores | 0.78, 0.82, 0.82 | 0.82, 0.84, 0.78 | Within the noise |
| b98ffd3 | Long frames without cumulation | capacity | 8 | M per CPU-s | 1.79, 2.21, 1.78 | 1.75, 1.51, 1.74 | **Worse, -3%** |
| | | burst | 8 | cores | 0.72, 0.79, 0.78 | 0.79, 0.78, 0.74 | Within the noise |
| 442fcbd | Two loops are not inlined | readings 30000 | 32 | owner ns | 147, 114, 110 | 124, 127, 124 | Within the noise |
| | | capacity | 8 | M per CPU-s | 1.51, 1.79, 1.81 | 1.74, 1.55, 1.55 | Within the noise |
| | | burst | 8 | cores | 0.75, 0.74, 0.72 | 0.77, 0.76, 0.73 | Worse median, +2% |
| 0fce778 | The young generation's size; keep large log buffers | capacity | 8 | M per CPU-s | 2.07, 1.55, 2.09 | 2.49, 2.55, 2.33 | **Gain, +20%** |
| | | burst | 8 | cores | 0.72, 0.71, 0.69 | 0.66, 0.64, 0.62 | **Gain, -10%** |
| 0e3abca | One loop per view; stages of 256 | readings 42000 | 32 | owner ns | 101, 98, 98 | 84, 85, 78 | **Gain, -15%** |
| | | capacity 3M | 8 | M per CPU-s | 2.50, 2.55, 2.62 | 2.50, 2.68, 2.16 | Worse median, -2% |
| 62db1aa | Rescan while a dense batch is in the cache | readings 42000 | 32 | owner ns | 78, 100, 76 | 68, 72, 70 | **Gain, -10%** |
| fbb1a6b | Constant widths in the decoder | readings 42000 | 32 | owner ns | 93, 94, 77 | 70, 73, 74 | **Gain, -22%** |
| b144e67 | Rare branches leave the loop | readings 42000 | 32 | owner ns | 112, 77, 116 | 97, 81, 66 | Within the noise |
| | | readings 42000 | 8 | owner ns | 110, 99, 95 | 121, 84, 116 | Worse median, +18% |
| | | capacity 3M | 8 | M per CPU-s | 2.09, 2.22, 2.21 | 2.16, 2.26, 2.56 | Better median, +2% |
| 72009a4 | Load columns in long runs | readings 42000 | 32 | follower ns | 26, 28, 21 | 30, 40, 46 | **Worse, +52%** |
| | | readings 42000 | 8 | follower ns | 41, 19, 35 | 48, 21, 29 | Within the noise |
| | | capacity 3M | 8 | M per CPU-s | 1.37, 1.69, 1.68 | 1.79, 1.94, 0.96 | Better median, +6% |
| 803c225 | Log large entries without a copy | capacity 3M | 8 | M per CPU-s | 2.34, 2.53, 2.88 | 2.60, 2.70, 2.65 | Within the noise |
| 184a6e0 | Load gaps per stage | timestamps 4096 | 32 | owner ns | 361, 352, 353 | 256, 271, 240 | **Gain, -27%** |
| | | | | follower ns | 185, 180, 176 | 88, 99, 84 | **Gain, -51%** |
| 89e6879 | Read rows a few lines per event (reverted) | readings 42000 | 32 | owner ns | 84, 85, 69 | 94, 57, 88 | Worse median, +4% |
| | | readings 42000 | 8 | owner ns | 120, 92, 59 | 99, 154, 85 | Within the noise |
| a29d4e3 | A cursor with a constant status | readings 42000 | 32 | owner ns | 68, 98, 100 | 77, 64, 95 | Within the noise |
| | | readings 42000 | 8 | owner ns | 66, 117, 66 | 94, 97, 102 | Within the noise |
| | | capacity 3M | 8 | M per CPU-s | 3.35, 2.71, 2.56 | 2.93, 2.84, 2.79 | Within the noise |
| | | capacity 3M | 8 | M per CPU-s | 2.18, 1.97, 2.75 | 2.57, 2.78, 2.60 | Within the noise |
| 42beb28 to a29d4e3 | All commits in that range, from 0e3abca on | readings 42000 | 32 | owner ns | 124, 90, 132 | 75, 67, 109 | Better median, -40% |
| | | readings 42000 | 8 | owner ns | 162, 165, 186 | 117, 126, 132 | **Gain, -24%** |
| | | capacity 3M | 8 | M per CPU-s | 2.86, 2.68, 2.72 | 3.24, 3.39, 3.49 | **Gain, +24%** |
| | | capacity 3M | 8 | M per CPU-s | 2.40, 2.30, 2.40 | 2.68, 2.67, 2.69 | **Gain, +12%** |

The parent of 940991d ran that commit's version of `PartitionBenchmark`. Until 0fce778 the capacity search moved in steps of 15 to 20%.
That commit made them finer, which inflates its own `capacity` line; its `burst` line does not depend on the search.

## Rows, links and remote inputs

| Commit | Change | Benchmark | Machine | Figure | Parent | With the change | Verdict |
|---|---|---|---|---|---|---|---|
| 198ea5d | Code remote inputs in blocks | inputs 70000 8 | 32 | owner ns | 521, 653, 580 | 580, 551, 642 | Within the noise |
| | | | | follower ns | 124, 143, 134 | 57, 68, 77 | **Gain, -49%** |
| a020782 | Sweep unread pinned views every 200 ms | two sites | 32 | Mbit/s | 15.4, 15.5, 15.4 | 9.9, 9.9, 10.0 | **Gain, -35%** |
| | | | | cores | 3.78, 3.26, 2.99 | 3.03, 2.75, 2.95 | Better median, -10% |
| 4f09c42 | Remote inputs bypass the log (reverted) | one region | 8 | lag p50 | 31, 31, 31 | 17, 16, 16 | **Gain, -48%** |
| | | | | lag p99 | 40, 41, 43 | 26, 25, 25 | **Gain, -39%** |
| | | | | cores | 1.15, 1.25, 1.25 | 1.26, 1.21, 1.22 | Within the noise |
| fd205eb | Overlap the cache misses of row updates | two sites | 32 | cores | 1.94, 1.73, 1.62 | 1.75, 1.55, 1.63 | Within the noise |
| 67b2e25 | Sweep inputs just before a round | one region | 32 | lag p50 | 29, 28, 29 | 21, 21, 22 | **Gain, -25%** |
| | | | | lag p99 | 38, 39, 39 | 29, 28, 29 | **Gain, -26%** |
| 8c22bb4 | Pacing at the first hop; columns; deltas as bytes | two sites | 32 | cores | 1.88, 1.61, 1.60 | 1.44, none, 1.38 | Incomplete |
| | | two sites | 32 | cores | 1.98, 2.42, 2.29 | 1.76, 2.04, 2.25 | Within the noise |
| | | | | Mbit/s | 8.7, 8.7, 8.7 | 6.8, 6.8, 6.8 | **Gain, -21%** |
| | | | | lag p99 | 71, 73, 90 | 86, 85, 119 | Within the noise |
| f3bd25e | Subscriptions and link ids as differences | partition | 8 | heal kB | 527, 455, 568 | 384, 408, 419 | **Gain, -23%** |
| | | | | Mbit/s | 3.4, 3.4, 3.4 | 3.0, 3.0, 3.0 | **Gain, -13%** |
| 5131d3b | An input reaches its parents while it is in the cache | inputs 70000 8 | 32 | owner ns | 388, 354, 309 | 285, 253, 262 | **Gain, -26%** |
| 81432db | Aggregate only changed fields | inputs 7000 20 | 32 | owner ns | 141, 167, 194 | 135, 123, 129 | **Gain, -23%** |
| | | inputs 7000 20 | 8 | owner ns | 151, 228, 522 | 228, 212, 313 | Within the noise |
| 6c87ef2 | Copy only changed fields | steady | 32 | cores | 1.66, 2.00, 1.95 | 1.86, 1.97, 2.00 | Within the noise |
| 64ab4cc | A frame budget for overdue subscribers | slow-subscriber | 8 | lag p99 | 112, 127, 134 | 92, 94, 96 | **Gain, -26%** |
| 0cd07ec | Hold them strictly to it | slow-subscriber | 8 | lag p99 | 214, 88, 148 | 81, 81, 85 | **Gain, -45%** |
| b9274fa | A first hop of 20 ms in one site (reverted) | steady, 45 s | 8 | lag p50 | 43, 43, 41 | 38, 41, 40 | Better median, -6% |
| | | | | lag p99 | 82, 199, 254 | 89, 83, 242 | Within the noise |
| | | | | cores | 1.95, 2.03, 1.79 | 2.09, 2.17, 2.07 | **Worse, +7%** |
| | | steady, 45 s | 8 | lag p50 | 43, 42, 40 | 42, 37, 37 | Better median, -13% |
| | | | | lag p99 | 83, 78, 78 | 89, 177, 73 | Worse median, +13% |
| | | | | cores | 1.96, 1.92, 1.73 | 2.15, 2.01, 2.00 | **Worse, +4%** |

5131d3b also changed the benchmark, so its control is the commit with the parent's `InputCodec` and `ViewEvaluator`.
The parent of 4f09c42 lacks 67b2e25, which recovers about half of that gain with the log.

## Rounds and the JVM

| Commit | Change | Benchmark | Machine | Figure | Parent | With the change | Verdict |
|---|---|---|---|---|---|---|---|
| 5e0d8fe | Rounds of 10 ms | steady | 32 | cores | 2.77, 2.77, 2.62 | 2.27, 2.20, 2.24 | **Gain, -19%** |
| | | | | lag p99 | 91, 64, 64 | 82, 79, 90 | Within the noise |
| 534ee26 | One sync per period | steady | 32 | cores | 1.76, 1.53, 1.45 | 1.55, 1.51, 1.51 | Within the noise |
| | | | | ack p99 | 52, 53, 51 | 44, 46, 50 | **Gain, -11%** |
| ee83f27 | Lower and adaptive frame budgets; adaptive rounds | two cores | 8 | cores | 1.17, 1.24, 1.18 | 1.22, 1.19, 1.30 | Within the noise |
| | | | | lag p99 | 146, 165, 148 | 122, 148, 174 | Within the noise |
| b293171 | One follower acknowledges later (reverted) | quarter | 8 | cores | 0.80, 0.68, 0.67 | 0.72, 0.66, 0.68 | Within the noise |
| 76b1861 | Clients send just before a round (reverted) | quarter | 8 | cores | 0.77, 0.72, 0.79 | 0.72, 0.70, 0.70 | **Gain, -9%** |
| 66dc59b | No wake-up for a cancelled timer | quarter | 32 | cores | 0.68, 0.77, 0.71 | 0.71, 0.75, 0.73 | Within the noise |
| daa1701 | No optimizing compiler on a crowded machine | twelve on two | 8 | lag p99 | 5214, 1494, 3924 | 210, 177, 299 | **Gain, -95%** |
| 1d97a49 | G1 instead of Serial | http | 8 | RSS MiB | 1850, 1878, 1892 | 1007, 1050, 1017 | **Gain, -46%** |
| | | | | GET p99 | 94.4, 68.0, 75.0 | 9.3, 8.0, 7.6 | **Gain, -89%** |
| cdd7231 | The heap grows by one region | 3.5M | 8 | RSS MiB | 3546, 3463, 3083 | 1066, 1110, 1140 | **Gain, -68%** |
| | | | | M per CPU-s | 0.90, 0.98, 0.94 | 1.13, 1.12, 1.09 | **Gain, +20%** |
| ae2fa8f | BoringSSL; the compiler's priority; dial throttle | steady with `--tls` | 8 | cores | 2.64, 2.66, 2.68 | 2.63, 2.69, 2.62 | Better median, -1% |
| | | | | lag p99 | 92, 146, 167 | 99, 113, 126 | Within the noise |

## Faults, overload and topology changes

| Commit | Change | Benchmark | Machine | Figure | Parent | With the change | Verdict |
|---|---|---|---|---|---|---|---|
| 50f18bb | One TLS handshake per target, off the loop | TLS crash | 8 | write pause | 1759, 1438, 1594 | none, none, 1449 | Incomplete |
| cb19b40 | Backfill shortens a gap in place | overload | 8 | recovery | 1529, 1715, 1139 | 1929, 1601, 1957 | Worse median, +26% |
| b659c3d | A backfill window by delay; the clients' memory limit | overload | 8 | recovery | 1492, 1986, 2835 | 1755, 1441, 1853 | Within the noise |
| 3f9187f | Only the leader's stalls lengthen the timeout | crash 24 | 8 | write pause | 491, 534, 519 | 540, 528, 533 | Within the noise |
| c59f56d | Prepared takeover; 200 ms timeout; small first round | crash 24 | 8 | write pause | 566, 625, 580 | 524, 430, 457 | **Gain, -21%** |
| 0c28bf6 | The older follower takes over | crash 18 | 32 | write pause | 333, 414, 354 | 322, 346, 291 | Better median, -9% |
| | | | | lag max | 387, 428, 378 | 387, 377, 402 | Within the noise |
| e4eed71 | Link timeouts from the measured round trip | two-site crash | 8 | lag max | 814, 585, 554 | 492, 561, 520 | Better median, -11% |
| | | two-site crash, saturated disk | 32 | lag max | 1313, 1323, 1612 | 1624, 1634, 1733 | **Worse, +24%** |
| | | | | write pause | 1123, 1104, 1157 | 1428, 1267, 1410 | **Worse, +26%** |
| c6df5d3 | Accept batches before the first tick's commit | crash 18 | 32 | write pause | 326, 322, 327 | 308, 286, 327 | Better median, -5% |
| | | | | lag max | 349, 333, 367 | 357, 372, 346 | Within the noise |
| 2897ef3 | Three savings in topology changes | topology | 8 | small plan | 2478, 2714, 2727 | 1913, 2107, 1845 | **Gain, -30%** |
| | | | | large apply | 5058, 6523, 5454 | 3863, 6010, 5041 | Better median, -8% |

The control of cb19b40 is the commit with the parent's `GapList` and `SequenceTracker`, because the commit added the scenario. It and b659c3d
were made for overload after a stall, which `bench overload` does not cause; [Timing](timing.md#overload) has single runs with one.

## HTTP, look-ups and clients

| Commit | Change | Benchmark | Machine | Figure | Parent | With the change | Verdict |
|---|---|---|---|---|---|---|---|
| d4edcb2 | Malformed rows without exceptions; bounds on queues | bad body | 8 | seconds | 6.45, 6.73, 7.06 | 1.17, 1.17, 0.88 | **Gain, -83%** |
| c29e280 | Reused request buffers; staged id look-ups | http | 32 | k per CPU-s | 386, 411, 390 | 406, 421, 419 | Better median, +7% |
| | | | | RSS MiB | 1063, 1165, 1124 | 1220, 1065, 1037 | Within the noise |
| 12d08fe | CSV rows without allocation | http | 32 | k per CPU-s | 385, 408, 402 | 410, 413, 412 | **Gain, +2%** |
| 42beb28 | Hash ids eight bytes at a time | http | 8 | k per CPU-s | 413, 427, 426 | 414, 436, 414 | Within the noise |
| 2377713 | Count a large body's events in arrays | http | 8 | k per CPU-s | 427, 416, 411 | 422, 416, 414 | Within the noise |
| 75f10e4 | One sleep detector per process | many clients | 8 | generator CPU-s | 26.9, 32.1, 31.7 | 24.6, 27.8, 34.5 | Within the noise |
| 1715214 | Compare proofs without a clock | short steady | 8 | generator CPU-s | 33.8, 32.6, 34.9 | 34.1, 32.2, 31.6 | Better median, -5% |
| 8ee8561 | Read the clocks again before polling | short steady | 8 | generator CPU-s | 42.5, 39.9, 36.5 | 31.8, 34.4, 31.6 | **Gain, -20%** |
| 82072b1 | Short commands start faster; one copy less of a body | get | 8 | seconds | 1.77, 1.99, 1.84 | 1.19, 1.26, 1.22 | **Gain, -34%** |
| | | | | CPU-s | 4.43, 4.77, 4.56 | 1.97, 2.08, 2.00 | **Gain, -56%** |
| 7b10da4 | Several windows in flight (reverted) | ingest | 8 | seconds | 7.00, 5.08, 6.30 | 6.16, 4.55, 6.55 | Within the noise |
| | | | | CPU-s | 12.44, 9.16, 11.53 | 12.23, 9.14, 13.21 | Within the noise |
| 82bc45a | Look-ups under many gateways | ingest | 8 | seconds | 4.77, 4.51, 4.38 | 4.50, 4.13, 4.24 | Better median, -6% |
| | | | | CPU-s | 9.34, 8.78, 8.23 | 8.65, 8.17, 8.12 | Better median, -7% |
| fbcae80 | Hash an id once per site search | ingest | 8 | seconds | 4.07, 4.58, 4.78 | 5.05, 4.09, 3.72 | Within the noise |
| | | | | CPU-s | 7.72, 8.72, 8.93 | 10.29, 8.16, 7.24 | Within the noise |
| a6c5c99 | Bound the work of wide look-ups | ingest | 8 | seconds | 4.33, 4.25, 3.85 | 4.37, 3.83, 3.62 | Better median, -10% |
| | | | | CPU-s | 8.62, 8.39, 7.69 | 8.49, 7.82, 7.24 | Within the noise |
| 2a312c1 | Encode ids once for all sites | ingest | 8 | seconds | 4.41, 4.06, 4.77 | 3.83, 4.32, 4.13 | Within the noise |
| | | | | CPU-s | 8.53, 7.88, 8.74 | 7.49, 8.57, 8.23 | Within the noise |
| e957163 | Count waiting look-ups in groups | ingest | 8 | seconds | 4.49, 3.63, 4.28 | 4.45, 3.95, 3.54 | Within the noise |
| | | | | CPU-s | 8.73, 6.98, 8.24 | 8.96, 7.65, 6.83 | Within the noise |
| 6991fec | Three windows in flight | ingest | 8 | seconds | 3.38, 4.11, 3.72 | 3.19, 3.50, 4.07 | Within the noise |
| | | | | CPU-s | 6.46, 8.02, 7.29 | 7.06, 7.53, 8.59 | Within the noise |

The benchmark's bodies are small and its ids short, so 42beb28 and 2377713 show only with [other inputs](http-ingest.md#the-worst-gaps).
82bc45a and a6c5c99 were made for large sites ([Catalog](catalog.md)); these lines show their effect on a small one.

## What the figures say

- **The large gains came from doing less:** growing batches, rounds of 10 ms, rarer sweeps, and the collector's settings.
- **Faster loops show in `PartitionBenchmark`, and seldom singly in a cluster.** None of the five commits from 0e3abca to a29d4e3 that ran `capacity` has a
  clear gain there, but their range gained 12 and 24% on two machines.
- **These added code or options and show no gain in any line:** 278105c, e4e2224, f3f22ef, 6bdfa58, b98ffd3, 442fcbd, 803c225, a29d4e3, fd205eb, 6c87ef2,
  66dc59b, ee83f27, cb19b40, b659c3d, 3f9187f, 42beb28, 2377713, 75f10e4, fbcae80, 2a312c1, e957163 and 6991fec. Several have a gain under other conditions on their own pages. The lines of
  b144e67 and 72009a4 contradict each other.
- **Two have a price.** 4b664e2 lengthened the lag of a burst by a third, without a gain at capacity. e4eed71 lengthens a failover on a saturated disk.
- **Earlier figures that did not hold.** f3f22ef's 100 to 82 ns did not recur. Rounds saved 19% here, with 2M meters, against 30% with 500,000.
  fd205eb made a row 2.5 times cheaper in a loop of its own, which does not show in a cluster. 534ee26 was meant to save CPU, and shortens only the acknowledgement.

## Runs that failed

- cdd7231: the first run with the change was not `correct`. The client refused 212,561 readings as overloaded, and that build's generator
  did not resend them ([Benchmark method](benchmark-method.md#overloaded-runs-that-were-not-correct)). Its figures are in the table.
- 50f18bb: one run with the change lost a node's HTTP port to another socket. In another, a node stopped in a TLS handshake, which matches the bug that 1b8e7db fixed.
- 8c22bb4: in the first set, one run's network emulator did not start. A further set ran beside three `capacity` runs, with a lag p99 of 270 to 900 ms:
  1.87, 1.64 and 1.05 cores against 0.88, 1.46 and 1.87.
- Those `capacity` runs were a mistake. Three at once on one disk exceeded a limit of 150 s in 16 of 18 runs, so `capacity` ran on separate
  machines. They also ran beside the lines of 0c28bf6 and c6df5d3 in part, and are the load in the last lines of e4eed71.
- On the slow machine of 72009a4, some `capacity` runs of both builds had an ack p99 of 98 to 113 s, with a lag p99 under 1 s. The cause was not examined.

Every other run was `correct`. The `get`, `ingest` and bad-body runs check only the exit code or the HTTP status.

## Changes without a pair here

| Commits | Why | What exists |
|---|---|---|
| 5446e25, 743725c | Experiments that were reverted | [Links](links.md#what-conflation-and-resume-gain), simulated; [Large batches](large-batches.md#each-changes-gain), three runs each |
| 7211495, 7a4c76a, 544b953, 57ee9ea | They need a broker or pages of meters, which no scenario has | [HTTP](http-ingest.md#the-worst-gaps) has three runs each of the last three. 7211495 fixed a backlog that never drained |
| 32a50e9, caf3e6b, 5463c15, 65dc257 | They act in sites of 30 nodes or more, or on balancing | [Scale runs](scale-runs.md), [Catalog](catalog.md). The last three ran `burst --sites 1 --nodes-per-site 6 --meters 500000` (30 s, 30 s) against their parents on separate 8-core machines. No build moved a partition in any of the 18 runs, so that load does not test them |
| 65a24fc | It acts on a node's first request | [HTTP](http-ingest.md), three runs each |
| 6a31007, ece5bf9, 2452350, ae9503c, b51979e, f6770f7 | Fixes for a stale view, judged by the checkers | [Checker findings](checker-findings.md), [Promise check](promise-check.md), [Feeds](feeds.md) |

## Ideas that were built in from the start

These have no parent, so a build of 1baa938 got a switch for each alternative, and two microbenchmarks (ec186b0, removed by the next
commit). Each comparison ran alternately on separate 8-core machines, with the alternative as the parent in the verdict. Every cluster run was `correct`.
"Kill only" is `crash` without its pause; it still restarts the node. [Storage](storage.md#the-cost-of-a-commit) compares the preallocated log with appending.

| Idea | Benchmark | Figure | Alternative | As built | Verdict |
|---|---|---|---|---|---|
| A closed connection as a failure signal | crash 18 | write pause | 312, 344, 328 | 302, 314, 340 | Within the noise |
| | | lag max | 367, 384, 382 | 377, 356, 377 | Within the noise |
| | | lag p99 | 257, 273, 283 | 205, 186, 234 | **Gain, -25%** |
| | crash 18, kill only | write pause | 312, 319, 293 | 223, 192, 229 | **Gain, -29%** |
| | | lag max | 327, 334, 317 | 238, 248, 247 | **Gain, -24%** |
| Followers that apply late | steady, 45 s | cores | 2.38, 2.35, 2.40 | 1.81, 1.90, 2.04 | **Gain, -20%** |
| | | lag p99 | 96, 83, 157 | 76, 125, 191 | Within the noise |
| | crash 18, 2M meters | write pause | 799, 1312, 843 | 813, 788, 699 | Better median, -7% |
| | | lag max | 902, 1339, 959 | 962, 936, 765 | Within the noise |
| | The same, kill only | write pause | 715, 687, 505 | 608, 884, 410 | Within the noise |
| | | lag max | 997, 848, 650 | 688, 997, 505 | Within the noise |
| Pushing at commit | quarter | lag p50 | 89, 90, 91 | 31, 31, 33 | **Gain, -65%** |
| | | lag p99 | 125, 117, 123 | 51, 53, 56 | **Gain, -57%** |
| | | cores | 0.53, 0.65, 0.86 | 0.62, 0.71, 0.84 | Within the noise |
| | steady, 45 s | lag p50 | 105, 103, 100 | 47, 41, 41 | **Gain, -60%** |
| | | lag p99 | 159, 244, 149 | 90, 79, 83 | **Gain, -48%** |
| | | cores | 1.80, 1.62, 1.60 | 2.04, 1.90, 1.87 | **Worse, +17%** |
| Handles | Ids such as `M1234567` | ns per reading | 463, 319, 280 | 2.5, 2.9, 3.2 | **Gain, -99%** |
| | | bytes per reading | 8.4 | 3.05 | **Gain, -64%** |
| | UUIDs | ns per reading | 253, 415, 322 | 2.2, 2.3, 2.1 | **Gain, -99%** |
| | | bytes per reading | 37 | 3.05 | **Gain, -92%** |
| Column batches | Batches of 400 | bytes per reading | 14.0 | 15.3 | **Worse, +9%** |
| | | encode ns | 24.5, 21.1, 18.4 | 28.0, 22.9, 26.4 | Worse median, +25% |
| | | decode ns | 23.5, 21.5, 16.2 | 8.2, 6.5, 7.9 | **Gain, -63%** |
| | | log ns | 44.3, 39.7, 30.0 | 3.3, 2.1, 2.9 | **Gain, -93%** |
| | Batches of 4,096 | bytes per reading | 14.0 | 15.7 | **Worse, +13%** |
| | | encode ns | 20.3, 16.4, 20.6 | 13.8, 14.4, 19.2 | Better median, -29% |
| | | decode ns | 20.4, 16.6, 21.9 | 3.2, 3.7, 4.7 | **Gain, -82%** |
| | | log ns | 39.7, 31.1, 41.9 | 0.7, 1.2, 1.3 | **Gain, -97%** |

| Idea | The alternative | Conclusion |
|---|---|---|
| Closed connection | `ReplicationHost` ignores `onDisconnected`, so followers wait for the leader timeout. Clients still react to the close | It saves about 90 ms after a kill. The maxima of `crash` do not move, because the paused node sets them |
| Late followers | `EntryQueue` applies each entry at once and in full, and the owner records no derived changes | They save a fifth of the CPU. No cost in failover shows, but the runs vary by 400 ms, and their median lag was 90 to 220 ms, so a cost of 100 ms would not show |
| Pushing at commit | `PartitionOwner.onProgress` publishes on a 50 ms tick with a random phase per node. Sweeps of remote inputs do not wait for it | It halves the lag, since a reading waits for a tick at each owner on its path. At 1M readings/s it costs 0.3 cores |
| Handles | `SourceIds.findHandle` with a prepared key, against decoding the handle column: 2M ids in random order, 24 partitions, batches of 400 | With the key built from the id's bytes, a look-up took 549 to 725 ns. These look-ups are not staged, so they overstate the gain: the [HTTP path's](http-ingest.md#the-worst-gaps) take 110 to 280 ns |
| Column batches | Rows of varints, with generation, sequence, timestamp and voltage as deltas, from `ReadingGenerator`. "Log" decodes and encodes a row batch again, and checks and copies a column batch, without the owner's sort | They save about 15 ns per decode, on three replicas, for 1.3 to 1.8 more bytes. Rows could also be logged unchanged after one validating pass, so "log" overstates the format's own gain |

## Benchmarks

The first three are arguments of [`PartitionBenchmark`](../docs/development.md#measuring-the-engine-alone), run with the `CompileCommand` lines of the
build's `jvm.options`. The others are arguments of `bin/tieline bench`, with `--warm-up-seconds` and `--seconds` beside them.

| Name | Arguments | Warm-up, window |
|---|---|---|
| readings N | `readings random N` | |
| timestamps N | `readings timestamps N` | |
| inputs N P | `inputs N P` | |
| steady; steady, 45 s; short steady | `steady --sites 1` | 35, 15; 45, 15; 10, 5 |
| quarter | `steady --sites 1 --meters 500000` | 45, 15 |
| 3.5M | `steady --sites 1 --rate 3500000` | 30, 15 |
| one region | `steady --sites 1 --meters 350000 --regions 1` | 25, 10 |
| two sites | `steady --sites 2 --meters 1000000 --rate 500000` | 40, 15 |
| two cores | `steady --sites 2 --meters 100000 --rate 50000`, on two cores | 20, 15 |
| twelve on two | `steady --meters 20000`, on two cores | 10, 10 |
| capacity; capacity 3M | `capacity --sites 1 --rate 2500000`; `--rate 3000000` | 35, 10; 30, 10 |
| burst | `burst --sites 1`, which makes large batches at a fixed rate | 36, 16 |
| overload | `overload --sites 1` | 20, 20 |
| crash 18; crash 24 | `crash --sites 1 --meters 500000` | 20, 18; 20, 24 |
| two-site crash | `crash --sites 2 --meters 1000000` | 20, 18 |
| TLS crash | `crash --tls --meters 200000` | 15, 12 |
| partition | `partition --sites 2 --meters 1000000 --rate 500000` | 30, 8 |
| topology | `topology --sites 2 --meters 1000000 --rate 250000` | 15, 8 |
| slow-subscriber | `slow-subscriber --sites 2 --meters 1000000` | 25, 10 |
| many clients | `slow-subscriber --sites 1 --meters 200000` | 15, 10 |
| http | `http --sites 1 --gateways-per-site 3` | 30, 15 |

"Generator CPU-s" is the CPU time of the whole `bench` process, which holds the clients. Three more use a new cluster from `local start`:

| Name | What is timed |
|---|---|
| get | `tieline get region/R1`, the mean of five calls |
| bad body | One POST of 1,000,000 CSV rows with an unbalanced quote |
| ingest | `tieline ingest` of one reading for each of 1,200,000 meters in two sites. CPU is the command's |
