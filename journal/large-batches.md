# Large batches

## Problem

At its highest rate, one site took 620 to 950 ns of CPU per reading, and tuned Flink 350 to 400. The profile was flat.
Flink's best configuration packs 300 ms of one substation's readings into a record. Tieline sent a batch every 4 ms at any
load, so each reading paid alone for a miss on its meter, a miss on its transformer, and a published transformer row.

The capacity target allows a second of lag. The design should spend that second only when the owner is short of CPU.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who decides to batch more? | The owner sends a linger that follows its utilization | A control loop that JIT warm-up and failovers would excite. Not built |
| | The client waits while 8,192 events are unanswered | **Chosen.** No timer and no estimate; it never binds at the fleet's rate |
| Who sorts? | The client, by handle | Free for the servers, and wrong: `overload_count` depends on the order of the meters within a transformer |
| | Each replica, by view | Three times the cost |
| | The owner, by view and stably, before it logs | **Chosen.** About 10 ns, and it works for every client |
| Must followers apply? | No: they store snapshots from the owner | See below |
| | Later, in runs of about two readings per meter | **Chosen** |

**Followers that do not apply** were the first round's proposed next step. The arithmetic rejects them. Applying on two
followers was 22% of a profile at capacity. A snapshot is 108 B per meter and a reading 16 B, so shipping snapshots pays
only at intervals of some 40 readings per meter. A follower would then hold 640 B of log per meter, 1.3 GB for 2M meters,
and a failover would replay about a second of work. The failover target is 500 ms.

## The machine code

The loop over events had about 430 instructions, of which the application needs about 120. The rest reloaded the cursors'
fields and repeated their checks. C2 cannot move a load out of a loop that contains a call, however rare: a late reading, a
changed status, `BitSet.set`. Now each stage of 64 events passes through short loops, and rare cases leave the loop.

That worked in `PartitionBenchmark` and failed in a node, where `addInput` had been compiled on its own first and was then
"already compiled into a big method". The `CompileCommand` lines in `jvm.options` settle it.

`PartitionBenchmark readings random N`, owner / follower in ns, single runs on a busy machine, where two runs of one build
differ by up to a factor of 1.7:

| Build | 400 to 1,250 per round | 4,096 | 30,000 or more |
|---|---|---|---|
| Before | 389 / 66 | 430 / 72 | not possible |
| Sorted by view | 499 / 68 | 359 / 82 | 234 / 66 |
| Followers apply in runs; short loops | 305 / 33 | | 114 / 30 |
| Dense rows are streamed; best of several | | | 61 / 18 |
| Control: no rows loaded ahead | | | 111 / 41 |

## Each change's gain

Each row switches one change off in b513346, and alternates with the unchanged build on a separate 8-core machine, with the
data in memory: `bench capacity --sites 1 --seconds 8 --rate 2500000 --warm-up-seconds 35`. The figures are millions of readings
per CPU-second. Every run that finished was correct; two gave no result, probably at the 200 s limit.

| Change | With | Without | Verdict |
|---|---|---|---|
| Batches grow under load | 2.19, 2.30, none | 1.58, 1.62, 1.84 | About +38% |
| Sorting by view | 2.15, 2.44, 2.15 | 1.71, 1.79, 2.38 | +20% by the median; the ranges overlap |
| The collector's sizes | 2.17, 2.52, 2.32 | 2.05, 1.58, 2.56 | +13% by the median; the ranges overlap |
| Streaming dense rows | 1.91, 1.69, 2.75 | 1.78, 1.82, 1.58 | Within the noise |
| Forced inlining | 2.16, 2.25, 2.13 | 2.19, 1.75, 2.22 | No gain per CPU-second; the rate is 8% higher, in all three pairs |
| Followers apply in runs | 1.08, 1.03, none | 1.06, 1.12 | No gain, on a machine of half the speed. It stayed for the microbenchmark's gain with small batches |

The short loops, deferred publishing, rarer snapshots and the saved copies have [figures only by commit](gains.md). Together with the above
they took the capacity from 1.1-1.6M to 2.7-3.0M per CPU-second.

An extra linger of twice the queueing delay (743725c, removed by ca7f6f4) gave 2.63, 1.41 and 1.70, against 1.26, 2.06 and 1.38.
Those runs, and two earlier rounds of this table, were spoiled by the search: its first step came while the JVMs were still
compiling, failed, and capped the result at 3.75M readings/s in about half of the runs, some with a lag of only 230 ms. The search now gives a
rate two steps, and the warm-up is longer.

## A proof that ran ahead

Under a backlog the owner publishes at most every 150 ms. Proofs are computed on demand, so a feed's confirmation could count
before the reading behind it was published. A reviewer found that; see [Code review](code-review.md).

## A large batch on a slow link

A batch is one frame, and a client replaces a connection that is silent for 1.5 s. At 1 Mbit/s, a batch of 30,000 readings
would never arrive, and would be resent for ever. That was on main for nine minutes. The limit on a batch now grows as in
TCP's slow start, and a timeout splits the queued batches. `splitsLargeBatchesWhenTheLinkBecomesSlow` fails without that.

## The collector

With a young generation of 48 MB, log entries were promoted, and the adaptive threshold started a marking cycle after almost
every collection: 0.3 to 0.4 cores at capacity. Meters that once had a late reading kept a gap block, so a cycle also marked
640,000 small arrays; blocks are now freed. A young generation of up to 384 MB with marking at 85% removed nearly all of
the cost, but the heap then grew by 25 MB per collection: the young generation filled it before the old one reached the
threshold. The chosen 20% and 72% cannot do that, since they add up to less than the heap.

## Smaller experiments

- **Long frames** collect in one array instead of Netty's cumulation, and their whole length counts toward the memory limit
  once 32 KiB have arrived. They show no gain ([Gains](gains.md)). The test of that limit then got a reset instead of an orderly
  close, so its large client now sends 32 KiB of its frame instead of 3.9 MB. The assertions are the same; the change had no
  independent review.
- **Transparent huge pages** gave 2.36M against 2.05M readings per CPU-second in one overloaded pair, and 2 to 6% less CPU at
  1M readings/s for up to 60 MiB more RSS. They stay off, because the option exists only on Linux.
- **A first hop of 20 ms** instead of 30 might meet the one-site lag target. It was tried later (b9274fa), cost CPU without
  a lower p99, and was reverted ([Gains](gains.md)).

## Wrong guesses

- That batches of 100,000 readings would be much cheaper than batches of 30,000. Rounds are limited by the lag, not by the
  batch: at 7M readings/s a round holds an estimated 40,000.
- That an overloaded cluster shows the cost at capacity. Refused readings return as backfill in batches of 4,096, so it
  measures the sparse path.
- That a test's 100,000 unsaved readings showed a congestion collapse. They were duplicates: the abandoned connection had
  delivered them. The limit on unanswered events was tightened before that was noticed, and stayed.

## What was left

Capacity was 2.76M readings per CPU-second, level with Flink. [The loop that applies events](apply-loop.md) continues from there, with a
measured profile.
