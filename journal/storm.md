# The storm benchmark

Each earlier scenario has one kind of trouble and a few clients. A storm has all of them at once, with thousands of clients.
[`bench storm`](../docs/storm-benchmark.md) measures that. Its targets are
no stale read, a lag p99 of 250 ms between failovers, and no lag over 900 ms.

## Decisions

These were reasoned; the alternatives were not built.

| Choice | Why |
|---|---|
| A reading is a function of its meter and cycle | The 90M buffered readings need no memory, a resend is exact, and one shard can check the whole grid |
| Gateways have their own routers and sockets, on shared threads | 3,500 client threads would compete with the servers |
| A gateway sends every 100 or 200 ms, when its marker is due | At the client's linger of 5 ms, 1,500 gateways send up to 300,000 frames/s. A random phase would add up to 200 ms that no server can remove |
| Lag histograms are by the second of arrival | Kills from outside are known only at the merge, and a kill delays markers that were due just before it |
| A restored meter's first reading is timed at its transformer | A region's minimum voltage cannot show that a meter is still absent |
| One client process per site | 2,000 gateways and subscribers exceeded a process's 20,000 open files |
| The rule's receiver changes no load | Each reading stays a function of its meter and cycle, so the expected commands are too |

## Baseline

Commit ff30d845, full size, 32 idle AMD EPYC cores, one run, without rules. **It collapsed in the warm-up**, and was not correct.

| Stale reads | Readings/s | Longest acknowledgement | Backlog saved | Topology changes | Longest task | Servers; their compilers; generator |
|---|---|---|---|---|---|---|
| 99.2% | 608,000 | 179 s | 14.1M of 89.9M | 0 of 24 | 701 ms | 22.0; 5.9; 9.0 cores |

## Steps

`bench storm --sites 1 --meters 500000 --seconds 36 --without check` on 10 cores of a shared machine, one run each, with a profiler. The machine's speed varied between runs by more than some of the steps.

| Build | Cold start | Backlog saved in time |
|---|---|---|
| Baseline | Never ended | About a tenth |
| [Chain](verdict-chain.md), and [no polling for owners](admission.md) | About 30 s. Collapsed at the kill | About a fifth |
| Also backoff, a cheaper [seal](store-sealing.md), [less inlining](jvm-options.md), spread owners, edits off the loop, and rules | About 30 s. Stale for 14 s in the restoration, and then recovered | 83% |
| Also warm successors | One node took six of ten partitions, and stayed 17 s behind | 56% |
| Also the frame queue, and steps in the chain | About 30 s. Collapsed after the kill, in the look-ups of the restoration | Not all |
| Also the page cache, and one read per segment | About 30 s. Regions stale for 2 s after the kill, and once more; lag 130 to 1,220 ms | All |

In the last run the loops ran for 0.6 cores each. In the one before, they also waited 0.3 for a core. The profile is flat: applying 16%, the successors' applying 12%, links 17%, sockets 14% and verdicts 6%.

With 300,000 meters on 2 sites of 3 nodes, a checked run of 40 s was correct, and missed the deadlines: healthy lag p99 803 ms, 5,144 stale reads for up to 334 ms, a command delay of 7.2 s and a task of 51 ms.
Without moves, reads were stale only at the kill, and the command delay was 3.0 s. A moved meter with undeclared backlog or a restarted counter waits for its history, which holds back its feed for 1 to 2 s.

## First results

One run each on a shared machine, so they are only indicative. All have a window of 36 s, and the first HTTP gateway.

| Meters, sites × nodes, cores | Correct | Lag p99, healthy | Longest stale region | Longest change | Longest task | Generator delay |
|---|---|---|---|---|---|---|
| 20,000, 2 × 3, 6 | Yes | 519 ms | 247 ms | 6.9 s | 71 ms | 17 ms |
| 60,000 with lost gateways, 2 × 3, 6 busy ones | 57% of the backlog in time | 21 s | 20 s | 24 s | 91 ms | 830 ms |
| 500,000, 1 × 5, 10 | 24% of the backlog in time; still behind 50 s after the window | Infinite | The whole window | 86 s | 200 ms | 40 s |

In all three no reading was rejected, and every `reading_count` was exact once the queues had drained.

- In the first run each topology change raised the lag from about 75 ms to 105 to 519 ms. The longest one started with the kill.
- The second run had no stale read until the kill, and did not recover within the window.
- The third never left the overload of its cold start. Its longest tasks were rebuilds for a move (`ActorGraph.create`, 287 ms),
  `EventJudge.judgeBatch` (281 ms), applying a batch (153 ms) and restoring a checkpoint (139 ms).
- A profile of that size without any event showed the compilers at 2.2 cores, 30 s after the start. On one node, history look-ups took as many
  samples as the event loop, nearly all in `HistoryReader.addLaterBatches`. Resends are the likely cause, so an overload would sustain itself.

The third run also had 5,243 views that differed from the model 50 s after the window. Its generator was 40 s late, and the one example was a silent meter, which is an honest answer.
After pauses of 45 s, of the generator or of all servers, every view of a small run became exact and live. The check now tells the two cases apart.

## A wrong guess

The first HTTP gateway followed the simplest rule of the docs, and put every unacknowledged reading into each request. Under overload its bodies grew
from 100 to 10,000 readings every 200 ms, and parsing the replies saturated the generator. It now demotes a reading to backfill after 2 s, posts at most 4,000,
and obeys `Retry-After` for backfill. The gain is not measured: a repeat of the third run hit its time limit before the report, with its first topology change unfinished after 60 s.

## Full size

One run each on 32 AMD EPYC cores, with a sampling profiler in the servers.

| Commit | Stale reads | Readings/s | Backlog saved | Topology changes | Servers; their compilers; generator | Idle cores |
|---|---|---|---|---|---|---|
| 44e52e10: all of the redesigns | 72% | 1.18M | 57% | 0 of 24 | 20.0; 2.9; 9.1 | 0.5 to 3 |
| With the first three [fixes of admission](admission.md#at-full-size), as `--variant recorded`. The host took 6% of the CPU time | 88% | 0.96M | 41% | 0 of 24 | 17.8; 2.9; 9.2 | 0.5 to 1.6 |

Both collapsed in the warm-up. In the second, four kills then left a partition with three restarted voters that had not caught up, and without an owner.

**The machine has little room even when warm.** With only the steady load, and binary gateways in place of the HTTP ones, the servers took 12.8 cores and the generator 6.6, and 6 were idle.
Applying readings was a tenth of the servers' samples. The rest is per client and per frame: sending 12%, publishing and relaying links 16%, and the compilers 16% a minute after the start.
Twenty cold JVMs need about 400 CPU-seconds of the optimizing compiler. Until then they save half of the offered rate, and the backlog must drain from that small surplus.

## The release

Commit 6d96903f, one run of each scenario on those 32 cores; [Performance](../docs/performance.md#storm) has the tables. With [accepts in batches](admission.md#at-full-size), the full storm no longer lost an owner for good,
and its final views were exact. It still had 54% stale reads, saved 76% of its backlog in time, and finished 3 of 24 changes, with under three idle cores. **Every target but the final values is missed.**
Binary gateways had caught up 24 s into the window. HTTP gateways never did: their demoted readings were 180 s old at the end.

At half the size all 24 changes finished and the backlog was saved, with a lag p99 of 3.2 s, mostly from the restoration. Six rows of its outage list differed 12 s into the window; the example lacked two dark meters. The likely cause is a move:
a moved meter without a last gasp is only possibly dark while its transit feed is lost. That was not confirmed.

`bench crash` at 2.5M readings/s paused writes for 854 ms and had 1,426 stale reads. One run of 44e52e10 had 480 ms and none, and earlier runs ranged from 351 to 1,036 ms, so a regression is neither shown nor excluded.
`bench steady` on 120 nodes had a lag p99 of 615 ms on 22 cores, against 549 ms on 20 before [the wider placement](fleet-storm.md).

Five storms with 250,000 meters, each with 12 changes and two kills, did not reproduce [the fleet's low reading count](fleet-storm.md#the-release). One missed its backlog's deadline by 1,014 readings.
