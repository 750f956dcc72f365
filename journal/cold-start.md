# A cold start at full load

## Problem

Twelve new nodes on one 8-core machine, with the optimizing compiler on, fell behind 1M readings/s from 2M meters. Regions were stale
for up to half a minute or more. The suspect was the engine: behind a lost feed, every event takes the rare path.

That guess was wrong. The event loops used 2.2 cores while they caught up at 1.7M readings/s, and 2.7 at 1M afterwards. The rare path
had 4% of the samples, or 6% with timestamps as sequences. **The JIT compiler had 55 to 58%**: about 200 CPU-seconds in the first minute.
No method's compilation exceeded 2.4% (`applyRareEvent`), and much was start-up code such as route selection and class loading.
Without that compiler, which is the default of such a local cluster, the same load was at most 4.3 s behind.

## Options

`local start` and `load`, sampled every 5 s for 45 to 55 s. The runs are from six machines of different speeds; only some alternated.
`>` marks a run whose age was still rising at its end. Nearly every run also had a sample without an age.

| Option | Highest age of a region, s | Cost elsewhere |
|---|---|---|
| 0.1.0 | 10, 12, 12 | |
| Before | 5, 11, 11, 12, 17, >20, >24, >26, >27, >30, 31; with a profiler 25, 30, >33, >34 | |
| **One optimizing thread instead of three (chosen)** | 4, 7, 8, 8, 10, 13, 14, 14, 16, 20, >24 | None found; see below |
| Also less inlining (`FreqInlineSize=100`, `InlineSmallCode=1000`) | 5, 6, >28 | `capacity` 4.4M/s against 5.5M, one run each |
| Also `InlineSmallCode=1000` alone | 7, 11 | Not measured |
| Also 10 to 20 times the thresholds of tier 4 | 4, 10, 14 | `steady` after 50 s takes 5.7 cores against 4.0, one run |
| Also no preparation of a takeover when a leader is silent | 7, 8, 8, 16, 17, 19 | No gain; beside 7, 8, 10, 14, 16, 20 |
| The compiler at normal priority; at nice 19 | >27, >29; 7, >27 | |
| No uncommon traps | >25 | |

With one thread, `steady` took 3.72 and 3.82 cores against 4.03 and 3.93, and at most 457 and 463 MiB against 488 and 533. The write pause of
`crash --sites 1 --meters 500000` was 326, 305 and 354 ms against 354, 321 and 294. Its effect on `capacity` was not measured alone.

## What remains

This is a mitigation. Such a cluster still saves only 300,000 to 700,000 readings/s for about 10 s and has 50 to 120 elections, the first ones
included. With timestamps as sequences, `steady` had a lag p99 of 2.2 s after 45 s of warm-up, against 3.3 s before. A cure needs less code to
compile, or compiled code that survives a restart.

Three nodes on 8 cores are not affected in this way. `overload --sites 1` recovered in 2.5 s, against 1.5 s in 0.1.0, and `catch-up` kept up.

## On 120 servers

With the storm's 2,000 gateways and 2,000 subscribers, a cold start on 120 two-core virtual servers took 57 s and had 30M refusals. The compilers used 0.5 cores of each, and were the suspects again.
They were only the trigger: three mechanisms answered slowness with more work.

| Mechanism | Change |
|---|---|
| A slow look-up made each subscriber [search the fallback rows](bugs/fallback-searches-slow-cold-start.md): 25% of the first 6 s | Requests share a search |
| A slow handshake was [repeated five times a second](bugs/redials-overload-slow-nodes.md) | Once a second |
| Each write of 100 ms looked its new meters up in all four sites, with up to 16 requests open at each | The writer's site is asked first, and ids collect while it works. In `LookupTest`, 100 look-ups at a slow site take under 15 frames, and none goes elsewhere |

The next run had these, a [larger heap](gc-pauses.md), and changes to links, feeds and elections; they were not measured apart. It had 0.66M refusals, and the median server had idle time again after 6 s.
Its stale reads of regions added up to 3.4 s of all reads, against 23 s. `cold_start_ms` still said 53 s, because it reports the warm-up's last stale read, whatever its cause.
In the run after that, on quieter hosts, regions were stale in **the first 7 s** and not later, with 69,000 refusals. `cold_start_ms`, which counts every view and acknowledgement, was 17.7 s.

Each new map also cost every loop 8% of its time during moves, mostly for selecting the relays again for each partition. A map now keeps that result.

### The compilers

A node compiles about 9,500 methods and optimizes 3,000 after the load starts, and no package has a third of them. In its first 10 s, the loop spends 26% in the interpreter, 39% in profiling code,
12% in the JVM and 11% in final code. A third or a quarter of the servers ran each variant; the figures are cores per server, with a standard error of 0.01.

| Variant | Loop in the first 15 s; in the storm | Compilers | Verdict |
|---|---|---|---|
| Before | 0.33; 0.28 | 0.40; 0.15 | |
| 8 to 15 times the thresholds of tier 4 | +0.045; 0 | -0.075; -0.054 | The loop matters more |
| No uncommon traps | -0.01; 0 | -0.046; -0.048 | `ApplyBenchmark` takes 530 ns per reading instead of 270. A limit of one trap per method costs up to 25% before any rare event |
| Time slices of 0.5 ms for all other threads | The loop waits 0.02 less; 0 | | Too little |
| `SCHED_IDLE` for the optimizer, and nice 5 for the first compiler | The loop waits 0.07 less; 0.01 | | In a later run, each alone saved only 0.017 and 0.009 of 0.19. An idle compiler can also delay a safepoint on a busy machine |

On two local cores, the first compiler alone did not shorten the cold start, and its loop took 0.36 cores against 0.27 afterwards. Touching the generator's heap beforehand changed nothing either.

Not built:

- **A warm-up before `/readyz`.** It would need a synthetic cluster of the user's application and 10 s of CPU in each process. A cluster that restarts under load would be current no sooner.
- **An [AOT cache](frames.md#an-aot-cache).** It holds no compiled code, fits one build of the JDK, and needs a training run in each installation.
- **A start without Bouncy Castle.** Netty loads that provider to read the node's key, which took 1.4 of the 5.5 s before a node on two cores read its log.

### The webhook's warm-up

Its 2,000 samples took 0.4 cores for 11 s, and started at a process's 500th change of any rule state, so usually in a storm. Removing it was a wrong guess.
One node with 1,000 rules shared two cores with the generator of `bench rules`:

| Samples | Last command, s |
|---|---|
| 2,000, every 2 ms | 7.2, 7.2 |
| None | 9.2, 9.4 |
| 300, every 40 ms | 8.1, 8.7 |
| **2,000, every 30 ms, and only if 500 states arrive within a second** | 8.0, with a third of them sent. In a second run some decisions came after 13.7 s, which was not traced |

It now takes about 0.1 cores for a minute. `cpu_cores_with_idle_rules` includes that.
