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
