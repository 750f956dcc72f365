# The path of a changed row

## Problem

`bench steady` with four sites used 4.4 cores against a target of 2. At 1M readings/s, most readings change a transformer
row that is then sent on. Each such row was copied into its owner's cache, encoded, decoded, often relayed, read again,
encoded for the log and applied on three replicas. A cached copy was four objects of nine cache lines, and the time
went to missing them.

## Profile

`perf` on all 12 nodes for 5 s, in millicores. Each column is one run, on 8 cores of a machine whose memory other jobs
shared, and includes the changes to its left. Code that did not change varied by about 10% between runs.

| | be12683 | Pacing | Columns and deltas | With all later changes |
|---|---|---|---|---|
| Link caches and codecs (`protocol.link`) | 633 | 558 | 425 | 377 |
| Reading owned rows and logging inputs (`partition.owner`) | 336 | 257 | 83 | 87 |
| The engine, inputs included (`partition.state`) | 1,296 | 1,241 | 1,074 | 875 |
| Array copies, call stubs and the interpreter | 224 | 221 | 165 | 204 |
| The event loops in the kernel, Netty and replication | 1,060 | 957 | 910 | 918 |
| The log threads in the kernel | 376 | 379 | 335 | 213 |
| All but the compiler | 4,510 | 4,160 | 3,500 | 3,190 |
| Traffic between sites, Mbit/s | 31 | 25 | 25 | 22 |

The last column also has the [engine's changes](engine-speed.md), the [shared sync](round-pacing.md) and shorter link ids.
On an idle machine that ran two such clusters at once, three runs took 3.03, 3.08 and 3.44 cores without the compiler,
with a lag p99 of 133 to 136 ms and at most 448 MiB per node. be12683 was not run under those conditions.

## Pacing at the first hop

A transformer changes every 40 ms on average, so conflation alone gains little: sweeping every 30 ms instead of every
10 ms removes a fifth of the bytes. Its other effects matter as much. About half of all rows then change in each sweep,
which makes sequential access worth having, and connections that carry only such rows send a third of the frames. It
costs about 20 ms at p99.

| Option | Verdict |
|---|---|
| A longer interval in every publisher | Each hop adds it again. Not built |
| Pace by priority, at the owner | Built first. Substations have high priority, and still sent a frame per round |
| Pace the rows that have no remote input | Kept. Every path has exactly one such row, at its start |

A sweep waits for the first commit of its interval. A timer at the interval's start would fire just before that commit,
and add most of a round.

Wrong guess: that older proofs would make regions stale more often under loss. Fewer frames meet fewer losses. Over 40
seeds of `regionOverTwoLossyCrossingsIsRarelyStale`, 0.058% of reads were stale before and 0.010% after. That test's one seed
says little: 9 of the 40 exceeded its limit before. Pacing by priority failed on its seed alone, and the kept version on none.

## Columns, and deltas as bytes

A cache now has one array per field, and keeps the encoded delta in place of the base row. A relay copies those bytes
to its subscribers, and a region's owner copies them into the log, without reading either row. Changed links are a bit set, so a
sweep runs in slot order. Logging inputs fell from about 230 to 35 millicores.

An owner logs a delta only against a row that it proposed itself from the same cache. After a failover or a topology
change the first row is compared with the logged one, as before, so a difference between the two cannot persist.

Reading 32 rows before comparing the first showed no gain beyond the noise (243 and 222 millicores, one run each).

## Fan-in

`PartitionBenchmark inputs N 20`, in ns per changed row at the owner, on the busy machine. The last two lines ran at the same time.

| | 7,000 inputs | 70,000 inputs |
|---|---|---|
| A cache of one object per row, without deltas | 327, 402 | 776, 734 |
| Columns and deltas | 146, 240, 212 | 343, 463, 496 |
| An input reaches its parents while it is in the cache | 169, 131, 231 | 295, 258, 310 |

Ten times the changed rows now cost 17 times as much, down from 27, so this benchmark is still not linear. The work per
row is constant, but 70,000 rows take 12 MB and come from memory. The benchmark also raises the rate of changes tenfold.
At a fixed rate of readings, as in `bench fan-in`, changed rows cannot outnumber readings.

## Bytes of a heal

`heal_bytes` was 167 per link against 100. Two things were wrong.

- A subscription took about 16 bytes. Coding it against the previous one gives under 9, and link ids as differences save one
  byte of every live row.
- The figure included the site pairs that were never cut, and was divided by the links across the cut. It now counts the paths
  across the cut; `heal_all_sites_bytes` is the old figure.

Both still include live updates, about 115 bytes per link and second across the cut, so they follow the heal's duration. On
cores that the compiler saturated, a heal took 1.4 s, with 142 and 212 bytes per link.

## Slow subscribers

The 20 kB per subscriber that seemed to appear during a stall was measured on the whole heap. The scenario now also
measures what disconnecting frees. In one run with 400,000 meters, a subscriber held 17 kB at the start of a 30 s stall and
15 kB at its end, while the whole heap had grown by 25 kB each. The other subscribers' p99 was 193 ms before, 198 ms during and
138 ms after the stall, on a machine too busy for that comparison. A stalled subscriber gets frames for up to 2.5 s, and
shares the clients' frame budget with the others until then.

## A bug that the benchmark found

The final check failed on four runs. In the two whose messages were kept, a client's copies had the right values but were stale, by up to
17 s, while the nodes' were fresh. Each row compared two proofs, and asked the sleep detector with the event loop's cached time. From 3 ms into a
callback that looked like a clock step, and read `/proc/uptime` under a lock that all clients of the process share. The
cause was found by reading, and no run has failed since. The comparison now reads no clock, and the detector reads both
clocks again before it polls.

## What is left

| Cores | Where | Roofline |
|---|---|---|
| 1.4 | About 12,500 frames, 1,200 syncs and 14,000 wake-ups a second, on 12 nodes | Set by the 10 ms round, which the 30 ms acknowledgement target fixes |
| 0.9 | Rows on their way to a region, and in its log and sums | About 0.15: 600,000 rows a second, six passes of 40 ns |
| 0.6 | Readings on three replicas, and rescans | 0.1 |

Not built: sending each round to one follower and letting the other's copy travel with an acknowledgement, which would halve
the replication frames; and telling the cache which fields changed, so that it reads 4 columns instead of 16. Each is
estimated at 0.1 to 0.2 cores, so neither reaches the target. [Regions over substations](region-inputs.md) remove most of the second line.
[Changed fields](changed-fields.md) and [Slow subscribers](slow-subscribers.md) have the later attempts.
