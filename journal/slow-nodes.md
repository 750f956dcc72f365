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

## Moving routes

Comparing two routes' proofs was the first plan, and was not built: a probe carries no proofs, and the second relay is fed by the first, so its
proofs are as old. Each hop is judged by itself instead. A frame states when its publisher last had no backlog, which covers delay, loss and a cap in one figure.

| Step | Result |
|---|---|
| The mean of that delay, against the process's best connection | Simulated: links left a delayed relay after 1.1 s, but a lossy one after up to 3 s. 4 of 400 seeds with a slow node still failed |
| Also probe the replicas while the owner's frames are 300 ms late | 0 of 400. A capped former owner's notice had waited in its own queue |
| Also count the start of each stall | A lossy relay is left within 1.3 s |
| Judge nothing for 2 s after a tick that was 75 ms late, at either end | See below |

Without the last step, every relay of a saturated machine looked slow in turn. `bench catch-up` on 8 cores had a lag p99 of 23.0, 4.2 and 9.9 s,
against 2.1, 2.2 and 1.7 s with no moves at all. With it, on a later commit, it had 1.4, 1.6 and 1.4 s.

`bench faults` at 1M readings/s on 4 sites of 3 nodes and 8 cores, as the longest stale time and the lag p99 from 3 s on, in ms. The healthy p99 is about 150.

| Fault | Routes stay | Without the last step | All steps, one run |
|---|---|---|---|
| 150 ms delay | 350 and 297; 915 and 309 | 685 and 152; 40 and 145; 0 and 142 | 0 and 137 |
| 20% loss | 95 and 614; 0 and 815 | 0 and 192; 55 and 155; 34 and 142 | 204 and 138 |
| 3 Mbit/s | 3,439 and 1,127; 1,574 and 548 | 215 and 200; 459 and 155; 972 and 148 | 1,350 and 142 |

The cap still missed the target of 0.5 s. In a further run, other work saturated the machine from the cap on, which then gave 7,410 and 2,810.

## Stale seconds into a cap

Four of 50,010 seeds had a stale view 3 s into a cap, and `verify cluster` had one 5.4 s into it. Printing every change of each route showed two causes.

- **A new owner read its inputs through the former one,** which is the site's first relay, and took no delay samples for exactly 2 s. A node without links runs
  no ticks, and the first tick after that gap counted as late, so the node considered itself short of CPU. All four seeds were this.
- **Subscribers returned too early.** A capped relay cannot send credit, so it loses its own path. Its links left, it recovered without them, and 400 ms
  later they returned. The emulator does not cap the path to a client, so the client measured no delay at all.

A relay that is left for a fault now ranks last for 10 s. The first version also held off a relay that had restarted, which an existing test refused; a restart is
now told from a queue by whether the old connection delivers again. Three smaller changes came with it, and were not measured alone: frames that are 400 ms late
count three times, a route that worked when first probed is taken at once, and a leader that was replaced for being late is not chosen as a relay.

| | First cause fixed | All changes |
|---|---|---|
| `verify cluster`, 100 s of node caps only, shared machine: violations | 40 | 0; 0 with TLS and another seed |
| `bench faults`, four caps at 3 Mbit/s, 4 sites of 3: longest stale time, ms | 2,710, 3,138, 196, 845 on an overloaded machine | 0, 0, 38, 145 on a quiet one |
