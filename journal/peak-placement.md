# Placement for the peak

**Problem.** [One leader per replica set](replica-sets.md) saved CPU, but on 120 two-core servers four of them owned every meter. Their loops were 30 to 55% busy at the usual load. At 2.5 times
that load ownership spread during the peak, and one failure stopped a whole site's writes.

## Design

| Before | Now |
|---|---|
| One owner per 640,000 sources | One per 128,000. With more than one, every member of a set owns partitions |
| One partition per member | Two, above 64,000 sources per owner, so that a failure adds half of an owner's load to each of two followers |
| Load spread at 75% of a loop, and merged again under 60% | The sources decide. Spreading at 75% remains for skewed traffic; `ConsolidationPlanner` is deleted |
| Ownership returned to a restarted node after 10 s | Not during a peak. The restarted node is the warm successor of its former partitions until then |
| A tie-break by group id chose the next owner | The catalog names the successors, by load |

A peak is 1.5 times the site's mean load over ten minutes. A new leader of the catalog has no history, and may start in a storm, so it assumes one reading per source in 2 s.

## Concentrated against spread

`bin/tieline bench steady --nodes-per-site 30 --sequences mixed --subscribers 1000 --warm-up-seconds 20 --seconds 12`, alternating, on 32 AMD EPYC cores. The 120 nodes run without the optimizing compiler.
Every run was correct, and **every run saturated the machine**, so the lag shows little about separate servers. The spread side had 64,000 sources per owner, which gave ten owners per site, and 1,500 client frames a second.

| | Lag p50, ms | Lag p99, ms | Stale reads | Cores | Busiest node, cores | Largest RSS, MiB | All RSS, GiB | Longest task, ms |
|---|---|---|---|---|---|---|---|---|
| One owner per site | 2,292, 474, 316 | 8,258, 4,526, 1,161 | 89%, 44%, 0.8% | 19.4, 22.0, 16.8 | 1.16, 1.29, 1.40 | 880, 891, 1,031 | 28.1, 27.1, 27.0 | 500, 484, 200 |
| Ten | 557, 267, 324 | 4,944, 1,260, 729 | 37%, 8%, 3% | 21.6, 22.4, 22.6 | 0.58, 0.47, 0.57 | 488, 436, 473 | 27.7, 27.1, 26.6 | 190, 145, 152 |

Spreading halves the busiest node's CPU and memory, and costs up to a third more CPU in all. The lag's ranges overlap.

With three nodes per site, and the final design on the spread side: `bench steady --sites 2 --meters 1000000 --rate 500000 --sequences mixed`, on 10 cores of a shared machine. These are two alternating runs each, so
they are only indicative. The other side is the same commit with `ownerSourceCount` at 640,000. All were correct; its second run had stale reads, whose cause was not traced.

| | Lag p50, ms | Lag p99, ms | Cores | Busiest node, cores | Largest RSS, MiB | All RSS, MiB |
|---|---|---|---|---|---|---|
| One owner per site | 42, 63 | 83, 706 | 2.1, 3.3 | 0.65, 0.76 | 900, 912 | 4,625, 4,795 |
| Three | 40, 39 | 86, 78 | 2.8, 2.6 | 0.52, 0.48 | 738, 744 | 4,143, 4,203 |

Against the undisturbed run, spreading costs a quarter to a third more CPU. **Four sites therefore miss the target of 2.5 cores**, which two already exceed. The final design was not run on 120 nodes, and the
loops' utilization after a failure at 2.5 times the load was not measured.

**Wrong guesses.** That more owners would always help: a second set doubles the rounds, frames and syncs, so the share became 128,000 sources and one set. And that a higher frame budget would lower the lag, as it had on
two-core servers: here it only added CPU, so the budget is 400 again, with a longest wait of 40 ms instead of 80.

## Successors

The first planner weighed an even share of all successors' work about as much as the division of one owner's partitions. In a storm run both partitions of a killed owner went to one node. The likely cause, by
arithmetic, was that the hysteresis kept that pair; the division now weighs three times as much. In the same run the catalog kept returning ownership between saturated nodes, which it no longer does.

## One connection per client

With several owners, a client that subscribes at owners and relays gets frames from every node of a small site, and a frame costs far more than its rows. A client now reads everything from one random node, as it already did in
large sites. That costs one hop inside the site. A test then showed that a client whose own link was slow could blame the node that it happened to reconnect to last; a node now counts as slow only if another connection opens twice as fast.

Single local runs on 10 shared cores, which are only indicative:

| Run | Result |
|---|---|
| `bench websocket --sites 1 --meters 500000 --rate 250000 --subscribers 2500`: a quarter of the target's load, without the 80 ms between sites | Lag p99 68 ms, at 62,000 frames/s and 2.6 cores |
| `bench faults --sites 3 --nodes-per-site 3 --meters 420000 --rate 105000`, before the [change of detours](detours.md#links-try-the-transit-first) | No stale read for delay, loss, bandwidth, slow CPU, cut, pause and kill. A cut pair of sites: 410 ms |
