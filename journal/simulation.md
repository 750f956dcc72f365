# The simulator's oracle

## Problem

`age` promises that a copy includes every reading acknowledged more than `age` ago. A view shows only
sums, and the checker must not use the product's own state to learn what is in them.

## Options

| Option | Why not |
|---|---|
| Bounds on the total `reading_count` | A meter that is ahead hides one that is behind |
| `min_voltage_mv` as a send time | Shows only the slowest meter, and leaves out silent ones |
| Random values, and a search for a matching subset | Exponential in the number of meters |
| One digit per meter (chosen) | Limits a region to 8 meters and a meter to 315 readings |

The ranges of `power_w` and `energy_wh` hold four digits of base 316 each. Every read then decodes to
the exact reading of each meter, and a meter that is counted twice or in the wrong view changes a
digit. Size matters less than the number of interleavings, and the product's size limits are lowered
instead, so that snapshots, windows and multi-frame sweeps still occur.

## Availability

Safety checks always apply. A check that demands freshness only after the heal would miss a side of a
split that stalls, so each fault declares what it excuses: a cut between sites excuses nothing inside
a site, a single node's fault 3 s, and overlapping faults the 10 s of P5.

## Cost

A seed simulates about 12 s, with 15 faults and 8,500 checked operations, in about 85 ms of one core.
The profile is flat: the event queue takes 17% and no product method more than 2%, so nothing was
optimized. Each seed enables a random subset of the fault kinds, because with all of them a site is
rarely up for long enough to commit anything that a bug could lose.

## Large runs

| Commit | Seeds | Failed | |
|---|---|---|---|
| b6a8423 | 12,000 | 1 | Crashes, disks, clocks and networks only. The failure was outside the fault model |
| 33b996b | 100,000 | 98 | The first large run with live topology changes: 16 machines of 8 cores, about 2.5 minutes, 1.3 million faults, 950 million checked operations. Recovery after the last repair: p50 0.4 s, p99 1.9 s, at most 3.8 s |
| e7bb083 | about 77,000 | 5 | Besides 170 splits that were rightly refused while nodes were down, which the simulator now accepts |
| 570ce2a | 100,710 | 4 | One bug, fixed afterwards; one case outside the fault model; two of one open bug that only makes views stale |
| 75f10e4 | 105,000 | 2 | The first run in which the checks stay on after a topology change |
| Before 4bf4142 | 98,900 | 1 | With topology changes during partitions |
| 4bf4142 | 176,400 | 2 | With followers that apply in runs |
| ac1de29 | 156,500 | 8 | With `force-recover` and an interrupted `cluster init`. Five failures were one bug that lost data. 73,500 more seeds added the bug in `cluster init` |
| 100d9b8 | 73,000 | 2 | |

These five ran on 7 machines of 8 cores, at about 450 seeds a second.

| Commit | Seeds | Failed | |
|---|---|---|---|
| About 6a31007 | 100,000 | 2 | With deferred publishing and the stricter check of feeds. A second cluster id, and a copy that stayed stale |
| a6c5c99, less unrelated commits | 220,000 | 2 | A meter counted twice, and a wrong topology version in the oracle |
| b34bbe8 | 102,000 | 0 | |
| The same, with a two-sided change enabled in every seed and mostly `region_inputs=substations` | 30,000 | 0 | |
| bdd311f | 154,000 | 0 | |

## Focused runs

The last failures needed an HTTP feed, several sites and a change of owner, and showed once in 100,000
seeds. A temporary copy of `Scenario` with only transfers, drains and topology changes, at least two
sites and an HTTP feed in each made them about a hundred times as frequent, so 4 cores sufficed.

| Commit | Seeds | Failed | |
|---|---|---|---|
| 943fe72 | 3,700 | 3 | |
| ae9503c | 14,400 | 3 | A new owner accepts its predecessor's tokens. One failure was a regression, fixed next |
| f841cb5 | 9,200 | 0 | |

Seed 900007526 of the run on b513346 was of the same class: the age of a region reached 1,016 ms. It
is the tail of a latency, not one defect, and too rare to compare two versions by. The focused runs
therefore failed a seed at 900 ms instead:

| Router | Seeds | Above 900 ms without a fault | Per 10,000 |
|---|---|---|---|
| b513346 | 20,700 | 12 | 5.8 |
| A node keeps connections to all replicas of an HTTP feed's partitions | 55,400 | 19 | 3.4 |
| And the search for an owner fetches the token (2452350) | 33,300 | 9 | 2.7 |

The counts are small, and the last step is within their noise. At 780 ms the first change made no
difference (14 of 4,200 against 15 of 4,900). What remains is the gateway's two intervals of 200 ms,
three crossings, and the links' own search for a new owner, which took up to 0.5 s in the traces.

A review found a proof that ran ahead of a deferred publication. No seed could: the simulated backlog
never reaches the 128 KiB at which an owner defers. With that threshold at 1 byte in a temporary
copy, 2,950 seeds passed after the fix. A third of the seeds now pick a threshold of 8 to 128 bytes.
That alone did not catch the planted bug in 1,200 seeds: the check of feeds counted a reading from its
first request, which is always after the token that the request confirms. It now counts from when the
gateway had the reading, and knows which readings are withheld as backfill. 7 of 10,000 seeds catch the
bug, and none reports it on the correct code.

The stale HTTP feed has its own [entry](feeds.md#the-age-at-a-change-of-owner).

Most bugs needed thousands of seeds, so the 40 in the test suite only guard against gross mistakes.
[checker-findings.md](checker-findings.md) has each cause.

## Release 0.1.0

Commit 1baa938 passed 160,000 seeds from 950000000, with 2.05 million faults. Some bugs had shown in fewer than one seed of
100,000. It still had the faults that only [the ground-truth workload](ground-truth.md) finds.

| Bug | Seeds that caught it, of 200 (commit 1baa938) |
|---|---|
| Acknowledgement before fsync | 11 |
| No join barrier | 3 |
| Publishing before commit | 18 |
| Age from arrival time | 152 |
| A proof before its rows | 17 |
| A feed's proof before a deferred publication | 1 of 600 |
| No deduplication | 200 |
| No agreement on topology versions | 17 |
| Adding a meter without a quorum of sites | 4 |
