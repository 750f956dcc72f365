# JVM options for the rebuilt data path

## Problem

With one owner per site, the compiler still had 0.37 of `steady`'s 2.42 cores after a minute, and most of the rest missed the cache and the TLB.
A compilation log showed no deoptimization loop: none after 60 s, but a trickle of methods that run once per round.

## Measured

Four clusters ran `bench steady --sites 1 --meters 500000` at the same time on one 8-core virtual machine. Cores; the first two runs had 60 s of warm-up, the others 45.

| Variant | Cores | Largest RSS MiB |
|---|---|---|
| Unchanged | 0.54, 0.57, 0.67, 0.64, 0.56 | 341, 348, 385, 369, 371 |
| **A third to a fifth of tier 4's thresholds** | 0.52, 0.52, 0.67, 0.53, 0.58 | 401, 368, 343, 348, 334 |
| Only its invocation threshold, at 1,500 | –, –, 0.66, 0.61, 0.59 | |
| **Transparent huge pages** | 0.54, 0.56 | 386, 387 |
| Both | –, –, 0.59, 0.52, 0.57 | –, –, 414, 371, 394 |
| No uncommon traps | 0.64, 0.64 | |

In one further run, against 0.59 cores, the serial collector took 0.61, loops without safepoints 0.61, and Netty with `Unsafe` 0.60.

All four sites on that machine, in rotation:

| | Cores | Lag p99 ms | Largest RSS MiB |
|---|---|---|---|
| Unchanged | 3.01, 2.93, 2.68 | 120, 143, 114 | 459, 424, 486 |
| Lower thresholds | 2.60, 2.92, 3.10 | 122, 113, 295 | 486, 464, 475 |
| Both | 2.69, 2.83, 2.67 | 125, 116, 115 | 459, 485, 515 |

Both are on. Together they save 5 to 10%. The thresholds' own gain shows in one site, and is within the noise in four. Huge pages lowered the apply loop alone from
347 to 305 ns with batches of 3,000, and from 114 to 108 ns with 30,000. They cost 30 to 45 MiB, which puts the largest node above 0.1.0's 454 MiB. Neither was measured alone at capacity.

## Less inlining

In a storm the optimizing compiler took half a core in each node for over 70 s, and the loops ran profiling code meanwhile. Each new kind of event, such as an outage or a backlog,
makes it compile large methods again. These are single runs on a shared machine: `bench storm --sites 1 --meters 500000` on 10 cores, and `ApplyBenchmark timestamp 2000` with its variants side by side.

| Options | Compiler cores per node, 30 s after the start | Compiler time in `ApplyBenchmark` | Time per reading |
|---|---|---|---|
| Default | 0.37 to 0.60 | 33 and 42 s | 512 and 519 ns |
| No optimizing compiler | None, but the loops were 50 to 75% busy before the storm | | |
| `MaxInlineLevel=5` | | 37 and 34 s | 573 and 564 ns |
| `FreqInlineSize=100` | | 20 and 25 s | 535 and 600 ns |
| `InlineSmallCode=500` | | 18 and 22 s | 633 and 612 ns |
| **Those two** | 0.30 to 0.35, with rules and in a later build | | |
| `MaxInlineLevel=4`, `FreqInlineSize=60`, `InlineSmallCode=500` | 0.10 to 0.22 | | 659 against 478 ns |

Lag ranks above the cost per reading, so a node trades some peak speed for an earlier one.
