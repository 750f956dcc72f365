# The engine's cost per reading

## Problem

The budget for a reading is 210 ns over three replicas, network included. The first engine was estimated at 25 ns per
replica. `PartitionBenchmark` measured 1,400 ns at the owner and 440 ns on a follower.

## Roofline

Measured on the same machine: a 3 GHz AMD EPYC virtual machine whose 32 MiB of last-level cache were shared with other work.

| Per reading and replica | ns |
|---|---|
| Update one 96 B row among 48 MB, in order | 6.5 |
| The same in random order, misses overlapped | 21 |
| Decode and range checks, from the profile | 11 |

Three replicas in random order thus need about 100 ns before any duplicate check, view or frame. At 1M readings/s a
transformer changes every 40 ms, so nearly every reading also publishes one transformer row. That is the owner's main cost.

## Each change

Owner / follower, in ns of thread CPU time: the median of three runs, and the range for the first column. All builds ran at
the same time, at a load average of about 40. Each line includes those above it. Differences below about 15% are noise.
[Gains](gains.md) has alternating runs of the later lines against their parents.

| Change | Random order, batches of 400 | In order, batches of 4,096 | Per row, 7,000 inputs | 70,000 inputs |
|---|---|---|---|---|
| First version | 1,392 (1,340-1,525) / 440 (419-469) | 164 / 118 | 887 / 40 | 1,407 / 187 |
| One accumulator method per aggregation | 1,198 (1,163-1,488) / 440 (425-537) | 133 / 100 | 637 / 40 | |
| Load the rows of 64 events first | 919 (875-943) / 190 (173-193) | 146 / 112 | 803 / 40 | |
| Followers skip views | 877 (831-1,129) / 87 (74-93) | 144 / 48 | 483 / 25 | |
| Flat link arrays, staged loads in publishing and rescans | 627 (519-645) / 105 (102-117) | 151 / 49 | 360 / 40 | 957 / 195 |
| Copy a view's row only while it is dirty | 571 (464-590) / 102 (90-111) | 159 / 49 | 335 / 44 | 976 / 194 |
| Inputs in blocks, loaded first | 585 (574-622) / 101 (96-110) | 153 / 48 | 317 / 43 | 835 / 73 |
| Slots in flat arrays | 570 (536-606) / 95 (95-114) | 154 / 49 | 333 / 43 | 913 / 81 |

- **Accumulator.** With a single `add`, every call site carried the code for sums and for extremes.
- **Staged loads** cost about 12 ns when the readings are in order.
- **The follower's regression** from 87 to 105 ns came from moving the loads into a general method: more instructions between
  two misses leave fewer in flight. A loop of its own gave 81 (65-100) against 100 (83-133) in six runs each.
- **Slots** show no gain here, because the benchmark has no subscriber. A cluster shows none either ([Gains](gains.md)).
- A tag byte per bucket of the id index took a look-up that misses from 500 to 185 ns, in a separate measurement.

## Followers without views

A follower needs views only for their derived fields. Only the last option was built.

| Option | Verdict |
|---|---|
| Declare which sums the derived fields read, and keep only those | A new concept in the API, and the follower still touches a view row per reading. |
| The owner logs derived fields before it publishes them | Adds a commit to the lag, and a failover loses excursions. |
| Followers apply nothing, and get snapshots from the owner | Cheapest. A failover then replays the log since the snapshot, at 80 ns per reading for every partition of the dead node. |
| The owner logs derived fields afterwards, and followers wait for that | No change in API, lag or results. |

A follower stays one or two entries behind, and rebuilds its views, one visit per source, when it takes over or writes a
snapshot. Owner and follower then write equal snapshots, which the tests compare.

## Wrong guesses

- That readings in random order were the rare case. The load generator shuffles its meters, and real meters report at
  independent phases.
- That huge pages would help the random updates by themselves: 21 ns with and without them in the roofline loop.

## What the first round left

One site of three nodes at 3.5M readings/s, on the busy machine and still warming up, took 950 ns per reading. The target
of 213 ns is missed. The engine had about half of the samples:

| Share | Where |
|---|---|
| 14% | decoding, duplicate check and the source's update, on three replicas |
| 13.5% | waiting for source rows, on three replicas |
| 7.5% | rescans for a lost minimum or maximum, and rebuilds for snapshots |
| 7% | retracting and adding a source at the owner |
| 5% | publishing to parents |

Not tried: keeping the runner-up of each extreme, and rows aligned to cache lines, each estimated at 3-4% of the total.
Meeting the target needs followers that do not apply, at the price of failover time.

## Memory under overload

`bench capacity --sites 1` left 4.6 GiB of RSS per node. The suspects were the sequence gaps, queues and snapshot copies.
A class histogram of a node 4 s behind showed about 450 MB live, with 3.6 GB committed. The cause is G1's sizing: it scales
its pause-time threshold by the ratio of the heap to its maximum, down to 1%, and then doubles the heap. With a maximum
of 30 GB it committed 10.9 GB, and started no marking cycle while old log entries accumulated.

`-XX:G1ExpandByPercentOfAvailable=0` limits that step to one region. The heap still grows for live data and by
`MinHeapFreeRatio`. The price is a marking cycle of about 0.23 s on one thread every 5 s under overload.

Three runs of `bench steady --sites 1 --rate 3500000`, which overloaded the busy machine. The variants of a run ran at the
same time. In some runs of every variant, readings ended as `overloaded`, and the count check reported missing readings.

| Variant | Largest RSS, MiB | Thousand readings per CPU-second |
|---|---|---|
| Before | 2,278, 2,778, 2,614 | 664, 1,056, 914 |
| Growth by one region | 1,222, 1,163, 1,162 | 828, 1,044, 953 |
| The same, with one reused snapshot buffer (two runs; not kept) | 1,126, 1,156 | 726, 1,083 |
| The same, with transparent huge pages (one run; not kept) | 1,192 | 692 |

With four sites at 1M readings/s, in one run each, RSS went from 440 to 400 MiB and lag p99 from 152 to 161 ms, at the same CPU.

## Attempts without a gain

`PartitionBenchmark readings random 400`, in ns per reading at the owner. None differs from its control beyond the noise.

| Attempt | Control | Attempt |
|---|---|---|
| Rescans load 128 rows ahead, in a loop of their own | 632, 667 | 730, 736 |
| A loop instead of `System.arraycopy` for a view's copy | 632, 667 | 662, 700 |
| Transparent huge pages | 500, 712 | 664, 746 |
| `InlineSmallCode=8000` and `FreqInlineSize=600`; median (range) of six | 617 (500-789) | 563 (453-681) |

A cluster profile at about 950 ns per reading is flat: loading rows 15%, the kernel 15%, applying events 9%, rescans and
rebuilds at least 6%. Loading rows alone is about 140 ns over three replicas, against a roofline of 63 ns and a whole budget
of 213 ns. Sorting a run of entries by handle was not tried: it changes the order in which `overload_count` sees readings,
unless the sort is stable within each transformer.

The second round is in [Large batches](large-batches.md).
