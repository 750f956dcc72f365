# Replication rounds and JVM options

**Problem.** The first full-size profile had 18% of its samples in the kernel and 1.2 cores in the log threads.
Each loop cycle with a proposal started a round: two frames, three fsyncs and two acknowledgements, for a few
hundred readings.

## Rounds

`RoundPacer` starts one round per period for all groups that a node leads, at once after an idle period, and
at once for 512 KiB.

`bench steady --sites 1 --meters 500000 --seconds 12`, on five 8-core virtual machines. Each machine ran each
period once, in rotated order. All runs were correct.

| Period | Server cores, five runs | Median | Lag p99 ms, median | Ack p99 ms, median |
|---|---|---|---|---|
| none | 2.45 1.62 1.93 1.73 1.86 | 1.86 | 13 | 9 |
| 5 ms | 2.10 1.40 1.68 1.53 1.42 | 1.53 | 23 | 14 |
| **10 ms** | 1.78 1.19 1.40 1.28 1.31 | 1.31 | 38 | 20 |
| 20 ms | 1.28 0.97 1.00 1.00 0.99 | 1.00 | 55 | 31 |

A region's lag has two commits, so it grows by about twice the period. 20 ms misses the 30 ms acknowledgement
target; 10 ms is the longest period inside it. On slow machines the period grows to 25 ms ([Scale runs](scale-runs.md)).

## One sync per period

A node synced its own round, and the entries of the two leaders that it follows then waited for a second sync. `SyncGate`
holds syncs for up to 2 ms, until the leaders that came early in the previous period have come again. That needs rounds in
phase, so a node's clock takes the phase of the wall clock at its start. It was measured only with all nodes on one machine.

| Cores | Without | With |
|---|---|---|
| One site, 100,000 readings/s, first compiler tier only; three pairs of runs at the same time, on a busy machine | 0.79, 0.78, 0.71 | 0.75, 0.73, 0.67 |
| `bench steady` without the compiler; alternating, two clusters at once on an idle machine | 3.02, 3.29, 3.46 | 3.08, 3.44, 3.03 |

The second line shows no gain beyond its noise. In single profiles, the log threads slept 5,000 times a second instead of
8,900, and used 0.33 cores instead of 0.40 to 0.55.

The same benchmark runs tried two more variants, each beside one of the above:

| Variant | Cores | Ack p99 ms | Largest RSS MiB | |
|---|---|---|---|---|
| The default | 3.08, 3.44, 3.03 | 24, 27, 25 | 414, 448, 420 | |
| 13.3 ms rounds, with rows paced at 26.7 ms | 2.80, 2.94, 3.13 | 27, 29, 32 | 449, 440, 420 | Not kept: misses the acknowledgement target |
| Transparent huge pages | 3.02, 3.29, 2.86 | 25, 27, 23 | 471, 453, 452 | 2 to 6% less than the default beside it |

## Collector

The same benchmark and machines, before pacing, 20 s windows.

| Options | Cores, median (range) | Largest RSS MiB, median | Lag p99 ms, median |
|---|---|---|---|
| Serial | 2.12 (2.07-2.37) | 352 | 16 |
| Serial, transparent huge pages | 2.17 (1.64-2.44) | 348 | 17 |
| The same, `CompileThresholdScaling=0.2` | 1.96 (1.90-2.43) | 364 | 14 |
| G1, huge pages, 10 ms pause goal | 2.09 (1.77-2.52) | 496 | 17 |
| Shenandoah, compact, huge pages | 2.63 (2.37-2.99) | 442 | 71 |

The guess was that huge pages would matter, since the profile is mostly cache misses, and that a concurrent
collector would keep RSS lower. Neither showed, so Serial stayed at first.

That was wrong, and 20 s windows could not show it. On JDK 25 Serial grows the old generation at each promotion
and runs no full collection before the maximum heap, a quarter of the machine. Under `bench http` a node with
400 MiB live reached 1,276 MiB in 40 s. Under `bench steady` the largest RSS went 432, 532, 574, 588 MiB in
four minutes. A forced full collection took 140 ms, over half of the election timeout. The default is now G1,
which cost the same CPU, with 2 MiB regions and free ratios that keep the heap near the live data.

## Twelve nodes on two cores

`demo` on two cores spent 0.72 of 1.44 busy cores in the optimizing compilers, a minute after the start. In one
of two runs, with other jobs on the same cores, views were still stale 10 s after a heal; the emulator process
also took 3 s to apply each change in that run, and the cause was not established. Local clusters with more than
two nodes per core now use only the first compiler tier.
