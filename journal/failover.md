# The slow failovers

## Problem

`bench crash` had a write pause of 518 ms (360-941) against a target of 500, and a highest lag of 846 ms (769-1,041) against
1,000. [Timing](timing.md#failover) has the earlier work. The scenario kills a node, restarts it, and pauses another one a few
seconds later. The pause gave the longest wait in most traced runs.

## Timeline

A temporary patch logged each step in every process, and sampled the event loops' stacks every 2 ms after an election began.
The runs were on 8-core virtual machines, with 500,000 meters and 250,000 readings/s per site. Each column is one run with two sites.

| Milliseconds from the pause until | The restarted node wins half of the groups | The other follower wins all |
|---|---|---|
| the first pre-vote | 198 | 202 |
| the last election | 239 | 208 |
| the last new owner exists | 363 | 232 |
| the last new owner serves | 471 | 244 |
| the client has moved | 496 | 253 |
| the first acknowledgement of the last partition | 559 | 271 |
| `write_pause_max_ms` | 639 | 312 |

Detection took the same time in both. The difference is who wins, which followed from the order of the voters.

## Three causes

**The new process took over.** It builds the owner in code that has never run: one callback took 69 ms. Each of the two new leaders
also needs the other's acknowledgement for two commits, so their work ran in turn and not in parallel. Now a pre-vote carries its
sender's uptime, and a follower with an equal log refuses a much younger one and campaigns itself (0c28bf6). The precedence ends 720 ms
after the last leader, so it cannot block an election. The price is that one node leads all of those groups until the catalog rebalances.

**Links waited for a round trip that did not exist.** A link fails after 200 ms of silence plus a round trip, which was estimated once,
from the dial. Dials happen while nodes start. The trace showed estimates of 13 to 930 ms inside a site, where the round trip is under 1 ms,
and the limit is 500. In one run a region's new owner kept its paused relay for about 640 ms, and the lag reached 987 ms. The publisher
already measures the round trip for its credit window, and now sends it (e4eed71). In `LinkFaultTest`, after a dial of 900 ms, a reader is
current again 560 ms after its relay's pause instead of 680.

By itself, in `bench crash --sites 2 --meters 1000000`, that changed `lag_max_ms` from 522, 590 and 561 to 482, 476 and 504 on 5 cores, and from 483, 563
and 501 to 492, 491 and 525 on 8. The inflated estimates had also hidden stalls. With the true round trip, links failed 0 to 16 times in the 15 s before
the first fault of six traced runs, and 117 times in an overloaded one; the old rate was not measured. On a disk that three other benchmarks saturated,
the change was worse: 1,624 to 1,733 ms against 1,313 to 1,612.

**Batches waited for the first tick's commit.** They follow it in the log, so they need only its proposal (c6df5d3). In four traced
failovers, the client then moved 6 to 90 ms before the owner served its rows; before, it moved about 10 to 80 ms after. The batches delay those rows in turn.
The first version had a bug, found by reading: a backlog could defer the publication of that tick, so that rows were served with meters
active that the tick had made silent. `SilenceAndFeedTest` fails without the fix.

## Result

`bench crash --sites 2 --meters 1000000 --warm-up-seconds 30 --seconds 24`, alternating on one 8-core machine, without the trace.
The machine's speed varied: restarts took 4.0 to 7.6 s. [Gains](gains.md) has each change by itself.

| | b2aac48 | c6df5d3, which also has other work |
|---|---|---|
| `write_pause_max_ms` | 343, 494, 1,099, 763 | 475, 386, 608, 422 |
| `lag_max_ms` | 481, 611, 1,249, 900 | 619, 537, 727, 550 |

Three earlier runs of b2aac48 on that machine had 693, 676 and 620 ms. One run in four still misses 500 ms there; it was not traced, and had one election per group and fault.

## What did not help

| Attempt | Result |
|---|---|
| No slow start at a new owner | Write pause 389 and 349 ms against 359 and 369, alternating. The first reply comes later, and the later ones sooner |
| That, and `-XX:Tier3BackEdgeThreshold=2000`, so that a loop which runs once is compiled sooner | 683 and 522 ms against 571 and 421, with four sites. It adds 0.3 cores of compilation |
| A timer instead of the 40 ms tick, which finds the silence 25 ms late on average | Not built: it shortens the effective timeout, and so adds false elections |
| Opening a new owner's links during the silence | Not built: a false suspicion would make an overloaded site resubscribe to every row |

No replication timeout changed.

## What is left

The floor is the 200 ms timeout, its tick, and three commits: about 250 ms. The takeover adds about 100 ms of CPU, in pieces of 10 to 30 ms:
the owner's tables, proof groups, sort keys and subscriptions.

Four sites saturate 8 cores during a failover, and each commit then takes 50 to 150 ms. There the write pause was 421, 571, 559 and
502 ms, with lags of 669 to 810 ms; the first two runs lack the third change, and all had the trace on. In one more run the compilers took 2.9 cores and
acknowledgements needed 200 ms before any fault; it had 1,698 and 1,841 ms. One overloaded run before the changes had split votes in two groups.
