# Slow nodes

## Problem

On 120 machines, a delay of 150 ms on one node's packets kept a region stale, at an age of up to 2.5 s. Loss of 20% and a cap of 3 Mbit/s
gave stale spells. No timeout fired, because frames kept arriving.

## Why 150 ms became seconds

The first guess was addition: the commit, each hop's frame and each proof's clock token all pay the delay. That explains 700 ms. The rest
appeared only with thousands of changing links. In the simulator, with 40,000 transformers in two sites and the delay on a relay
that also owned a partition, the region's highest age from 3 to 6 s after the fault was:

| | Age, ms |
|---|---|
| No fault | 264 |
| The delay | 4,510 |
| The delay; ownership moves away | 3,952 |
| The delay; credit windows may not shrink | 692 |
| Both | 433 |

The credit window took the longer round trip for a queue, and shrank from 275 to 11 KB. A window that small leaves in one burst, and
answers in a burst get 120 ms of allowance. So 150 ms was then too short to count as congestion, which would have led to a new base round trip,
and too long for growth. The window stayed there. This was found in the simulator and on one machine, not on the 120.

The test for a longer path now ignores that allowance, compares with the peak in flight instead of the first interval's, and after three
intervals cuts the window to a fifth to decide. The age peaks at 1.3 s, and is 430 ms from the third second. With the first change alone,
180 ms still gave 5.6 s. Without the peak, a connection that had been idle took 4 s to recover. Probing after two intervals gained nothing.
With that variant, `bench partition` at 1M meters healed in 1,179, 1,222 and 1,639 ms, against 941, 1,296 and 1,434 ms before.

## Moving leadership

| Option | Result |
|---|---|
| The leader compares its commit time with a threshold | Not built: it cannot tell its own fault from a slow site |
| All voters probe each other all the time | Not built: 12 more pairs of frames per tick in a set of five |
| Probes only after something was 75 ms late | Chosen. A delayed leader is replaced in about 0.8 s |
| Transfer leadership | Only for a slow disk. Over a slow link it needs two slow trips, and a lossy one can stall either. Stepping down needs one, or the leader timeout |

A leader with 3 Mbit/s cannot act at all: its resignation would wait behind seconds of entries, which keep its followers from timing out. So
followers replace a leader that answers no probe for 280 ms while the others do.

The first version ejected busy leaders during warm-up and backfill, with figures such as 190 ms against 30 ms. Their followers were
reading a backlog slowly, and answered each other's probes on empty connections. A follower now adds its own event loop's delay to its report, and
the leader subtracts its own. Two runs of 400,000 backfill readings/s then had no election during the backfill, where one run before had four.

The node keeps the doubling period for which it should own nothing, and the catalog obeys it. The catalog's leader may be the slow
node, and its successor would have forgotten the count.

## Result

`bench faults` at 1M readings/s on 4 sites of 6 nodes, one run, on a shared 32-core machine:

| Fault | Longest stale time, ms | Lag p99 from 3 s on, ms | Before the fault |
|---|---|---|---|
| 150 ms delay | 405 | 323 | 150 |
| 20% loss | 185 | 619 | 164 |
| 3 Mbit/s | 3,744 | 1,564 | 154 |
| Slow disk | 0 | 149 | 154 |

The slow node was still a relay in these runs. With one site at 250,000 readings/s, where there is none, no region turned stale in any of the four.
