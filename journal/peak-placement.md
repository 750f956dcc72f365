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

**Wrong guesses.** That more owners would always help: a second set doubles the rounds, frames and syncs, so the share became 128,000 sources and one set. And that a higher frame budget would lower the lag, as it had on
two-core servers: here it only added CPU, so the budget is 400 again, with a longest wait of 40 ms instead of 80.

## One connection per client

With several owners, a client that subscribes at owners and relays gets frames from every node of a small site, and a frame costs far more than its rows. A client now reads everything from one random node, as it already did in
large sites. That costs one hop inside the site. A test then showed that a client whose own link was slow could blame the node that it happened to reconnect to last; a node now counts as slow only if another connection opens twice as fast.
