# A slow first split on a saturated machine

**Problem, still open.** `verify cluster --seconds 50 --seed 12 --fault-kinds split_partition,move_meters` reports `SLOW_WRITE` and
`FALSE_STALE` in some runs with 12 nodes on 8 cores. In one, the first split kept its sources frozen for 3.6 s.

**Wrong guess.** We expected a timeout, a polling interval or slow map propagation. A log of the coordinator's calls in a failing
20 s run (86 `SLOW_WRITE`) showed no timeout and no election during the site phase. Each of its sequential steps was slow:

| Step of `SiteCoordinator` | First split, ms | An edit in place 10 s later, ms |
|---|---|---|
| Freeze | 59 | 39 |
| Export and import | 222 | 64 |
| Seal | 234 | 47 |
| Catalog update | 341 | 60 |
| Activation; in a split also the rebuild and the new owner's first tick | 668 | 74 |
| Release | 252 | 111 |
| Total | 1,776 | 395 |

The cause is CPU saturation. The split starts 4 s after the load, while all JVMs still compile. The machine was 1 to 4% idle, with 41 to
66 runnable threads. In another run's first seconds of load, `/proc/PID/task/TID/schedstat` showed each event loop of the site
running for 100 to 190 ms a second and waiting for a core for 400 to 840 ms. The verifier's optimizing compiler used 0.7 to 2 cores, and
the nodes' first compilers up to 1.4 cores, both at normal priority.

**Tried: suspending parent look-ups.** Each site's new topology version invalidates every node's `ParentCache`, and during a change
each read repeats its look-up. That made 400 to 900 `partition.parents` calls a second. The commit "Suspend parent look-ups during a
topology change" returns null `parents` instead, until the change ends or stalls for 3 s. Alternating runs of the command above:

| Machine | Build | First split command, s | `SLOW_WRITE` | Not fresh, % (limit 1) | Passed |
|---|---|---|---|---|---|
| A | Before | 1.8, 1.9 | 0, 0 | 0.02, 0.39 | 2 of 2 |
| A | Suspended | 1.7, 1.5, 2.7 | 0, 0, 0 | 0.04, 0.04, 0.24 | 3 of 3 |
| B | Before | 3.6, 8.1, 5.2 | 37, 2,006, 0 | 1.09, 2.35, 0.90 | 1 of 3 |
| B | Suspended | 4.0, 4.2 | 0, 0 | 1.48, 1.58 | 0 of 2 |

The machines' speed varied more than the builds: before any fault, all copies were fresh after 4.8 to 9.7 s on A and 10 to 17 s on B.
The next commit reverts the suspension, because the check still fails, its gain is within that variation, and reads lose their `parents`.

**Not tried.** Splitting in place, which would remove the longest step. Keeping a status request waiting while its owner is replaced:
`PhaseWaiter` fails it, so the coordinator polls. Lowering the priority of the nodes' first compiler. One machine for each node.
