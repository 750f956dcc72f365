# Making the storm live on 120 servers

## The questions

The full storm needs more than 32 cores, and its stalls depend on the number of servers: a change's barriers, the relays' trees and the chance that one machine is slow. Only the user's 120 servers can show them.

1. After the fixes to moves and retries since 0.3.0, which views are stale in a storm, for which reason, and what do the servers' threads do meanwhile?
2. After each group of changes: is the storm live, and if not, what is the largest cause that is left?
3. On the final code: are three storms exact and live, with power losses and a network partition at the peak? What do the harder variants break?

## Method

That of [the table of 0.3.0](storm-time.md): 120 virtual servers of 2 cores with TLS, 16 generators, 2M meters, and a new cluster for each run. Four servers lose power 30 s apart, and restart after 10 s.
They were chosen by number, so some held no partition. The virtual machines were started anew for runs 1, 2, 4 and 6, and their hosts' load differs. Lags are uncertain by up to 85 ms.

**A column has all changes up to its commit, so this table does not give the gain of one change.** The pages below have those that were measured alone, mostly as counts in the simulator.
In runs 2 and 4, groups of servers had different JVM options for [a comparison](gc-pauses.md), and in runs 1, 2 and 4 three or four servers recorded profiles.

## Durations

| | Limit | Run 1, a30f8786 | Run 2, 3070c870 | Run 4, 1f62c06e | Runs 6, 7 and 8, b66b0050 |
|---|---|---|---|---|---|
| Every check is exact | Yes | No: `outages` did not end | No: `outages` lacked 4 rows | Yes | Yes, in all |
| Lag p50, ms | 85 | 567 | 236 | 150 | 168, 157, 144 |
| Lag p99, ms | 85 | 10,367 | 2,527 | 595 | 807, 575, 571 |
| Highest lag while a region was not stale, ms | | 1,393 | 1,403 | 1,114 | 1,322, 1,258, 947 |
| Stale reads, % | 0 | 27 | 4.2 | 0.07 | 0.42, 0.22, 0.04 |
| Longest stale region, s | 0 | 38 | 22 | 0.3 | 1.7, 1.4, 0.3 |
| Slowest acknowledgement, s | | 62 | 27 | 2.4 | 3.0, 3.3, 2.0 |
| Refused readings | 0 | 17.6M | 778,000 | 15,000 | 22,000, 18,000, 15,000 |
| Backlog: half of the generators done; 90%; the last, s | 54 | 61; 73; 77 | 55; 56; 65 | 55; 55; 55 | 55; 55; 55, in all |
| Topology changes that finished | 24 | 8 | 24 | 24 | 24, in all |
| Their median; the longest, s | About 1 | 12.5; 35 | 3.8; 8.0 | 1.8; 2.7 | 2.2, 2.2, 2.0; 5.3, 3.4, 3.3 |
| Commands after their hold: p50; p90; p99, s | 2 | 2.1; 5.8; 28 | 2.0; 2.4; 32 | 2.0; 2.2; 2.5 | 2.0; 2.2; 2.5, 2.8, 2.4 |
| The latest command, s; those over 3 s, of 1,756 | 2; 0 | 38; 248 | 41; 124 | 7.4; 7 | 5.7, 6.7, 6.6; 9, 13, 4 |
| Cold start: the last stale read or late acknowledgement of the 60 s, s | | 57 | 53 | 18 | 18, 57, 27 |
| Its seconds with a stale region | | | | 0 to 6 | 0 to 6; 0 to 5, and five later ones; 0 to 5, and one later |
| Leaders that were replaced while they ran, the warm-up included | 0 | 211 | 103 | 42 | 54, 61, 45 |

## What a server did

In cores of its two over the window of 120 s, for the median server and the one at the 90th percentile.

| | | Run 1 | Run 2 | Run 4 | Run 7 |
|---|---|---|---|---|---|
| Computing | The whole process | 0.66, 0.74 | 0.52, 0.66 | 0.42, 0.55 | 0.45, 0.56 |
| | Of that, the event loop | 0.36, 0.38 | 0.30, 0.37 | 0.22, 0.29 | 0.24, 0.31 |
| | Of that, the JIT compilers | 0.17, 0.20 | 0.12, 0.19 | 0.13, 0.17 | 0.13, 0.17 |
| Sending | CPU outside the process, mostly the virtual network's tunnel | 0.73, 0.76 | 0.42, 0.52 | 0.38, 0.48 | 0.38, 0.49 |
| On disk | I/O wait | 0.02, 0.03 | 0.04, 0.06 | 0.04, 0.06 | 0.04, 0.06 |
| Waiting | The event loop, for a core | 0.38, 0.43 | 0.17, 0.25 | 0.10, 0.16 | 0.12, 0.17 |
| | The virtual machine, for its host | 0.19, 0.24 | 0.18, 0.59 | 0.09, 0.26 | 0.13, 0.35 |
| Idle | | 0.38, 1.15 | 0.76, 1.05 | 1.04, 1.21 | 0.96, 1.17 |

## Why the last were last

**Run 1 corrected a guess.** The table of 0.3.0 had concluded that the servers were not short of CPU on average. By phase they were: in the 13 s after the first change began to cut over, the median server had 0.12 idle cores.
An owner sent and received about 8,600 packets a second, at about 70 µs each outside the process. 63% of the stale reads had the reason `feed_behind`, and outlasted their cause by tens of seconds.

| Cause | Page |
|---|---|
| A change read, locked and rebuilt nearly everything | [Change cost](change-cost.md), [relinking in place](relinking-in-place.md), [moved routes](moved-routes.md) |
| Regions lost their proofs in a cut-over, and moved meters held back their feeds | [Input handover](input-handover.md), [moving feeds](moving-feeds.md) |
| Look-ups, refusals and resends sustained each other | [Late feeds](late-feeds.md) |
| Slow machines kept their work, and elections repeated | [Slow machines](slow-machines.md) |
| Too many frames and packets; that page has the lag by hop | [Frames at scale](frames-at-scale.md) |
| Pauses of the collector, searches and handshakes | [GC pauses](gc-pauses.md), [cold start](cold-start.md) |

In run 2, a new reaction to slow machines moved 105 replicas for nothing, and gave a region's owner a second partition, which kept that region stale for 22 s.
[The remaining stalls](storm-remaining-stalls.md) has the bursts of the last three runs, and what stands in the way of the targets.

The latest commands are not random: the same two transformers were among the four latest in each of runs 4, 6, 7 and 8. Most had an HTTP gateway whose [feed was not confirmed](bugs/returning-meters-starve-feed.md).

## Beyond the standard storm

One run each. All were exact.

| Run | Stale reads | Lag p50; p99 | Notes |
|---|---|---|---|
| 5, on 1f62c06e: two sites against two from second 65 to 80, three busy loops beside one server, and two power losses | 9.2%, nearly all in the network partition | 155 ms; 15 s | No lag over 1.24 s was unflagged. The links of 2,000 subscribers, about half of 40,000, were fresh within 2 s of the heal. The change that was cut ended 7 s after it. The webhook's receiver was on one side, so the other's commands came up to 23 s late |
| 9: `lost_gateways`, without power losses | 0.03%, beside the expected ones | 149; 923 ms | The first change gave a lag of 2.4 s, flagged, while a generator was 0.8 s late |
| 10: `blackout`, without power losses | 0.03% | 143; 329 ms | 8,356 sheds, p99 2.5 s, the latest 7.6 s |
| 12: `--seconds 240`, which doubles the backlog to 180M readings, without power losses | 0.6% | 148; 795 ms | The backlog was saved as fast as it was offered, and all 48 changes finished. A region was stale for 6 s at the backlog's start, while a generator was up to 2 s late, and the servers' logs were not kept |

## On one machine

[Performance](../docs/performance.md#storm) has the half-size storm on 32 cores, which stays overloaded. Its 20 nodes are in sites of five, which get neither dedicated relays nor longer rounds, and its compilers take 3.6 cores.
`bench steady` there, alternating three times on a quiet host, had a p99 of 111, 113 and 111 ms against 120, 110 and 114 ms for 0.3.0, with 5% more memory.
`bench crash --nodes-per-site 5 --rate 2500000 --sequences mixed` had 0 and 1,269 stale reads, with pauses of 414 and 1,032 ms; 0.3.0 had none in two runs, with 490 and 511 ms. So **it may have regressed**.
The host starved a third run of each: 0.3.0 did not end within 170 s, and this version had 117,240 stale reads.

## The steady load

`steady --sequences mixed --subscribers 1000`, one correct run each, without a stale read.

| | Lag p50; p99, ms | Acknowledgement p50; p99, ms | Server cores |
|---|---|---|---|
| Run 3, 3070c870 | 134; 246 | 26; 66 | 23.7 |
| Run 11, b66b0050 | 116; 306 | 24; 59 | 24.1 |

**The p99 has not improved** on the 234 to 334 ms of 0.3.0, although the typical lag has. In run 3 the median server was idle for 1.3 cores, but the hosts withheld over 0.67 cores from a tenth of them. A region's lag is that of the slowest of its partitions' owners and relays.

## Before the release

The question: the fixes since b66b0050 add a quota check at every node to each small move, repeat scans during a change, and confirm returning meters' feeds sooner. On 120 servers, is the storm still exact, and what do they cost or gain?

Runs 13 to 15 used e763bc70, and the method above. The cluster took 87 core-hours.

| | Run 13 | Run 14 | Run 15 |
|---|---|---|---|
| Every check is exact | Yes | Yes | Yes |
| Lag p50; p99, ms | 139; 437 | 141; 493 | 144; 807 |
| Stale reads; those of regions | 295; 0 | 2,754; 682 | 241,189; 214,155 |
| Longest stale region, s | 0 | 0.1 | 2.1 |
| Slowest acknowledgement, s | 2.0 | 3.0 | 4.8 |
| Refused readings | 6,000 | 7,000 | 28,000 |
| Topology changes: the median; the longest, s | 1.5; 2.8 | 1.5; 3.0 | 1.7; 4.8 |
| Commands after their hold: p50; p90; p99; the latest, s | 2.0; 2.2; 2.4; 6.4 | 2.0; 2.2; 2.7; 7.1 | 2.0; 2.2; 3.0; 8.5 |
| Cold start, s | 7 | 7 | 37 |

In run 14, the median server and the one at the 90th percentile computed for 0.45 and 0.58 cores, sent for 0.40 and 0.48, waited for the disk for 0.04 and 0.06, and were idle for 1.02 and 1.27.
Their event loops waited for a core for 0.10 and 0.16, and the hosts withheld 0.04 and 0.19, about half as much as in run 7.

So the added checks show no cost, and the better runs may owe as much to quieter hosts as to the fixes. The servers' files of run 15 were not collected, so its stalls are not traced.
The latest commands have not improved: [a slow move restarts their hold](bugs/returning-meters-starve-feed.md).

`bench crash --nodes-per-site 5 --rate 2500000 --sequences mixed` then had no stale read in three runs of fd19e1b2 on a quiet host, and 0.3.0 had some in two of three. So it has not regressed.
