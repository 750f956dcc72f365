# Where the storm's time goes on 120 servers

## Method

Release 0.3.0 (81743ed9) ran with its defaults and TLS on 120 virtual servers of 2 cores, in 4 sites with round trips of 30 to 80 ms. 16 generators of 4 cores sent the readings of 2M meters.
The columns are `bench steady`, [`bench storm`](../docs/storm-benchmark.md) without its topology changes, and the whole storm. In both storms the same four servers, drawn at random, lost power 30 s apart.

**Each column is one run**, on a new cluster, and a model took the measurements. A lag compares two machines' clocks, and is uncertain by up to 51 ms. The shares of a core come from the kernel's counters,
read once a second: `/proc/stat` for the machine, and each thread's `schedstat` for its time on a core and in a run queue.

The limits were counted as follows.

| Limit | Count |
|---|---|
| Lag, 85 ms | A reading crosses to the region's site and from there to the subscriber's, at up to 40 ms each, and is committed twice |
| Backlog, 54 s | The generators offer 90M readings at about 1.7M a second |
| A command, 2 s after its hold | One reporting period, in which a later reading confirms the hold |

## Durations

| | Limit | Steady | Storm without moves | Storm |
|---|---|---|---|---|
| Lag of the typical read (p50), ms | 85 | 126 to 168, by generator | 281 | 755 |
| Lag of the slowest 1% (p99), ms | 85 | 234 to 265 | 5,375 | 5,791 |
| Stale reads | 0 | 0 | 3.7% | 25.9% |
| Longest time that a region was stale, s | 0 | 0 | 19.5 | 17.5 |
| Slowest acknowledgement, s | | | 27 | 39 |
| Cold start: refused readings; its acknowledgements took over 30 s | 0 | | 12.4M | 11.4M |
| Storm: refused readings | 0 | 0 | 2.4M | 14.0M |
| Backlog: half of the generators done, s | 54 | | 55 | 57 |
| Backlog: 90% done, s | 54 | | 61 | 66 |
| Backlog: the last done, s | 54 | | 71 | 66 |
| Latest command after its hold, s | 2 | | 25 | 35 |
| Topology changes that finished | 24 | | | 10, in 8 to 20 s each |
| `reading_count` of all 40,000 transformers | Exact | Exact | Exact | Exact |
| `outages` | Exact | | Exact | **221 of 17,875 rows wrong** |

The backlog is within 1.3 times its limit. The storm's p99 is 68 times its limit, and breaks the promise of 1 s.

## What a server did

In cores of its two, for the median server and the one at the 90th percentile.

| | | Steady | Storm without moves | Storm |
|---|---|---|---|---|
| Computing | The whole process | 0.28, 0.35 | 0.52, 0.64 | 0.67, 0.76 |
| | Of that, the event loop | 0.20, 0.25 | 0.31, 0.36 | 0.37, 0.40 |
| | Of that, the JIT compiler | 0.02, 0.04 | 0.10, 0.14 | 0.16, 0.21 |
| Sending | CPU outside the process, mostly the virtual network's tunnel | 0.43, 0.54 | 0.46, 0.55 | 0.64, 0.71 |
| On disk | I/O wait | 0.07, 0.10 | 0.05, 0.07 | 0.02, 0.03 |
| Waiting | The event loop, for a core | 0.08, 0.22 | 0.21, 0.30 | 0.35, 0.43 |
| | The virtual machine, for its host | 0.17, 0.69 | 0.23, 0.54 | 0.22, 0.43 |
| Idle | | 1.00, 1.61 | 0.68, 1.25 | 0.44, 1.13 |

## Why the last were last

- **Waiting for a move.** Topology changes raise the stale reads from 3.7% to 25.9%, and regions turn stale seconds before each cut-over. In one more steady run, four moves of a single meter took 4 to 5 s each,
  and gave 0.03 to 0.05% stale reads and a p99 of 355 to 397 ms.
- **A slow machine, and then its replica set.** In the storm without moves, a server whose host took 0.9 cores lost its partition. Its set then held 21 of the cluster's 30 elections, while 30 servers had no replica.
- **More work than the readings need.** In the steady load the event loops use 21.6 cores for 1M readings/s. Three nodes at capacity need about 0.9 for as many. The frames that a simulated cluster of this size counts explain the difference, at 55 µs each.

So the servers are not short of CPU on average: the tail calls for moving work away from a slow server, and the moves for less coordination.

## Not measured

Each hop's share of the lag, and the distribution of the commands' delays. Only the backlog has a half, 90% and last time, and those are of the generators.

During one warm-up, two standby deltas did not match their checksums, and whole checkpoints replaced them.
