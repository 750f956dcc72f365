# Changed fields, the first hop and fan-in

This continues [The path of a changed row](row-path.md). Unless a section says otherwise, runs alternated on 8-core virtual
machines, and were correct. Those machines vary by about 10% between runs, which is more than most gains below.

## Profile

`perf` on all nodes of `bench steady` for 6 s, in millicores; one run per column.

| | Four sites, b2aac48 | One site, b2aac48 | One site, 6c87ef2 |
|---|---|---|---|
| Adding rows to their parents | 189 | 181 | 154 |
| `publishView` | 71 | 61 | 88 |
| Scans for extremes, without loading meters | 60 | 56 | 42 |
| Applying logged inputs, on three replicas | 137 | 103 | 110 |
| Link caches and codecs (`protocol.link`) | 457 | 242 | 144 |
| Loading the meters of a scan | 124 | 145 | 136 |
| Array copies | 127 | 135 | 118 |

A reading changes three or four of a transformer's 16 values, and every stage handled all of them.

## Inherited fields (81432db)

`addInput` is opaque, so the engine retracted and added twelve fields for each changed input. A type can now leave fields to
the engine, which updates only those that changed. A mask that merely described `addInput` was rejected: a wrong one would give wrong sums.

| `PartitionBenchmark`, ns per changed row at the owner | Parent | 81432db |
|---|---|---|
| `inputs 7000 20` | 221, 324, 123 | 152, 95, 125 |
| `inputs 70000 20` | 249, 192, 228 | 200, 255, 221 |
| `inputs 70000 2` | 594, 514, 416 | 448, 396, 408 |

Wrong guess: that the arithmetic was the cost. With almost none left, the first visit to a parent still takes 121 millicores,
about 200 ns per row. That suggests cache misses; the machines have no performance counters to confirm it.

## Copying only changed fields (6c87ef2)

Publishing compares the old and the new row anyway. Its mask now reaches `OwnerUpstream`, which compares those columns
instead of all 16. Link code fell by 100 millicores in the profile above, but a profile on another machine showed 228 before and 235 after.

The mask needs every change to follow `markDirty`. `TopologyAgreement` had set the topology version first; the order is now reversed.

| `server_cpu_cores` | Parent | 81432db | And 6c87ef2 |
|---|---|---|---|
| `steady --sites 1` | 2.05, 2.06, 1.89 | 1.96, 2.04, 2.09 | 2.08, 2.08, 2.19 |
| `steady` | 3.26, 3.45, 3.60 | | 3.46, 3.28, 3.33 |

**Neither change shows in a cluster's total.** With one site the last column is even higher. In that machine's profiles, page faults of the
snapshot thread took 180 to 240 millicores. Both are kept for the smaller work per row.

## A 20 ms first hop (b9274fa, reverted)

`steady --sites 1` with rows released every 30 and every 20 ms; three pairs in each line.

| Machine | Lag p50, 30 ms | 20 ms | Lag p99, 30 ms | 20 ms | Cores, 30 ms | 20 ms |
|---|---|---|---|---|---|---|
| 8 cores, before the changes above | 42, 40, 41 | 40, 32, 35 | 113, 187, 117 | 115, 100, 167 | 2.10, 1.93, 1.99 | 2.36, 1.96, 2.16 |
| 8 cores | 43, 46, 47 | 39, 41, 43 | 85, 173, 106 | 80, 93, 94 | 1.95, 2.14, 2.15 | 2.21, 2.18, 2.33 |
| 4 cores of a busy machine | 46, 45, 47 | 37, 48, 44 | 118, 99, 104 | 81, 120, 90 | 1.94, 2.01, 2.05 | 1.89, 2.21, 2.10 |

The median falls by about 4 ms for about 0.15 cores. The p99 follows that of the acknowledgements, 47 to 114 ms on these machines, so
they cannot show the 70 ms that was the aim. The commit used 20 ms in a cluster of one site. It was reverted by 1baa938, because its cost was
clear and its gain at p99 was not.

## What failed

| Attempt | Result |
|---|---|
| Load the links and parents of all dirty views before publishing the first | The cost moved: 92 millicores became 35 and 65. One profile each |
| Load only the first 12 values of a remote input | `inputs 70000 2`: 612, 736, 501 ns before and 816, 608, 535 after, on a busy machine |
| Let a publisher pool save up 10 ms of its frame budget | With 20 ms sweeps: p50 36, 34, 38 ms against 40, 32, 35; 2.16, 2.10, 2.66 cores against 2.36, 1.96, 2.16 |

Not built: one partial sum per partition in place of the region's transformer links. It would remove most rows, as
[regions over substations](region-inputs.md) do, and with them the 7,000 direct links that the product is specified with.

## Fan-in

There are two questions, and the table of inherited fields answers both. Its medians at 81432db:

| From 7,000 to 70,000 links | Rows per sweep | Cost at the owner |
|---|---|---|
| The same rate of changes, as with the same meters | 1,400 and 1,400 | 3.3 times |
| Ten times the rate too | 1,400 and 14,000 | 18 times |

So cost grows less than linearly in the links alone. It is **not linear when the load grows with them**: a row costs 1.8 times as much
once the inputs, 12 MB, have left the second-level cache.

`bench fan-in` keeps the rate. Three runs with both changes, against 100 links:

| | 7,000 links | 70,000 links |
|---|---|---|
| Added lag p99, ms | 5, -2, 9 | 9, 18, 13 |
| Added cores | 0.40, -0.18, 0.07 | 1.00, 0.97, 0.14 |

Its noise exceeds the cost of 7,000 links, so it gives no ratio.

## What is left

Rows cost about as much as before. A changed row passes through about ten separate arrays between its view and the region's sum, each
last used 10 to 30 ms earlier, and no stage takes more than 0.15 cores. Cheaper stages cannot reach the roofline; fewer rows can.
