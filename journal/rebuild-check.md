# Checking the rebuilt data path and the standby

Written by someone who wrote none of the product. It follows [the check under everyday faults](everyday-check.md).

## Problem

17 of 50,010 seeds failed before the log, the followers, the aggregation and the apply loop were replaced, and takeovers were added. The target
was no violation on the last commit. Failures this rare need about 10,000 seeds to show, so five machines of 8 cores checked each state of the main
branch while it changed.

## New checks

| Check | Found | Planted bug |
|---|---|---|
| Holds of 11 s, and a tighter deadline beside held meters | A hold that restarted for ever, without any fault: a long-held source was subtracted twice | The defect itself |
| The workload `site-loss`, on the history oracle | Returning nodes acknowledged readings before their first handshake; re-added meters counted as live; restored partitions gave proofs before their reconciliation, which could also set a meter back; a takeover tried only one holder | `copy_time_too_late`, `move_without_suspension`, `takeover_keeps_versions`, `former_site_keeps_running` |
| `site_takeover` and `site_move` on real processes | Nothing | The first two of those |
| An age above twice the run's length | Nodes without a path subscribed to each other, and a proof gained the drift margin at each hop. Real nodes reached 160 days, and 1 in 200 seeds had it unnoticed | The defect itself |
| `topology apply --changes`; racks of three nodes | Nothing | `change_file_ignores_views`, `placement_ignores_racks` |

A third workload was chosen over a takeover among the other faults, because a hosted site invalidates every rule for which copy must be fresh.
The ground truth was not used for it, since it has no moves between sites. So no simulated rule crosses a takeover; those of `verify cluster` do.

A temporary variant with ten times the rules found that a lossy follower set the median clock 2.4 s back. It was not kept, as it makes each seed slower.

## Decisions on the oracles

| Alarm | Decision | What is still demanded |
|---|---|---|
| Three unreachable meters after a rollback (50009264) | The oracle was wrong. The rollback erased the readings with which another gateway took them, and the former feed no longer confirms that partition. A confirmation would vouch for values whose last gasps were lost | The meter is live after its next current reading |
| A view counted two readings that got a conflict | Wrong, by the timing of TCP's backoff: the Java router's earlier attempt arrived late | Only if the result took over 0.3 s |
| A view had no feed age for 0.1 s | Allowed. Its feed took a source while the owner changed | Both events within 1 s; never stale |
| Views were held for 14.5 s after a rollback of real nodes | The workload was wrong. A delayed thread lost ticks of the meters' clocks, which is a constant delay | The same limits |
| A late reading conflicted below a far-future timestamp | A defect once the clock is correct again; fixed. Before that it has the history of a reset counter | Only after a rollback, and if it is under 7 s old |
| A rolled-back reading conflicted after its clock was set back | Allowed; it is the documented sign of a reset | Only for a reading that was rolled back |
| An unnumbered reading was not shown | Allowed. Its clock had stepped back during rejected readings, so it has a late event's timestamp | Only if no saved reading shows the step |
| A first attempt got `expired`, 18 readings late | Allowed. An unscheduled reading 145 ms before it left a step of the usual length, which is no gap | Only inside such a step |
| A meter with a wrong clock was held after a rollback | Allowed. Its whole state was erased, and its first readings were a replay, whose falling offset is not current | It is live 14 s after the replay |
| A region was `topology_changing` | The model was wrong: a file of changes moves no region, and the next whole file does | The same |
| A command preceded its readings | First taken for the oracle's error and excused. A second seed showed the median clock's defect, and the exemption was dropped | The same |
| A feed age above 1 s across two planned transfers | An exemption up to 1.2 s did not cover its own seed, and was reverted | The same |

## Final runs

Each ran once. **The target of no violation is missed.** A seed runs all three workloads, and replays only on its commit.

| Commit | Seeds | Violations: `history` | `ground-truth` | `site-loss` |
|---|---|---|---|---|
| 117a1b71 | About 48,000 | 4 | 3, one of them an error of the oracle | 11, and 24 in 64,000 more of its own |
| c1551ac2 | 80000000 to 80050049 | 4 | 0 | 11 |
| f375c143 | 51,400 from 90000000 on; the results of 2,780 more were lost with their machine | 1 | 2 | 8 |

The descriptions are read from the traces.

| Seeds of c1551ac2 | Violation |
|---|---|
| 80014788 | Two owners and a lost reading. After a planned move, a former replica returned with an old disk, and the former epoch elected an owner |
| 80003137, 80013298, 80017051, 80032461, 80041816 | After a takeover and a move of meters since the copy: a meter is empty, short of readings, saved twice or not found |
| 80011852, 80022810, 80041926, 80049661 | A silent meter too few: after an election, or after a takeover |
| 80006151, 80011927, 80013698 | A stale feed during a topology change and a fault in another site |
| 80033651 | A moving meter is silent |
| 80047482 | A planned move does not finish |

In 80014788, peers restarted a discarded replica empty in the former epoch. A node now refuses that, but keeps the lowest epoch only in memory. The fix followed
f375c143 and has no directed test. With it, that seed passes on its own build, and so do 4,800 new seeds of `site-loss`.

| Seeds of f375c143 | Violation |
|---|---|
| 90000901, 90014378, 90020190, 90020718, 90042520, 90044643, 90049051 | In `site-loss`, a meter is empty, behind or not found. Not traced |
| 90015595, 90025190 | A silent meter too few |
| 90029262 | `HIDDEN_READING`. A rollback hid a counter reset, and backfill from before it became the newest reading |
| 90008477 | `MISSING_COMMAND` with a hold of 11 s. An owner changed in it; the cause is unknown |

Seen only on 117a1b71: a region that went back by one reading during a move (75683242), a lost feed that was flagged after over 2 s (75653206), a return to a node
that was still slow (75653306), a site without its copy of a substation (75743365), and two takeovers that did not finish (76002736, 76100496).

`verify cluster --tls` ran for 900 s on one machine of 8 cores. No run of the day violated a check of safety, apart from the ages of the proof loop.

| Commit | Sites × nodes | Faults | Operations | Violations |
|---|---|---|---|---|
| fccaabce | 4 × 3 | 91 | 20.6M | 4 `SLOW_REPLY` |
| fccaabce | 3 × 5 | 80 | 13.9M | 986 `SLOW_WRITE`, 263 `FALSE_STALE`, 97 `SLOW_REPLY`, 14 `SLOW_FAILOVER`. The first are in a partition split of 7.6 s |
| c1551ac2 | 4 × 3 | 114 | 20.8M | None |
| c1551ac2 | 3 × 5 | 74 | 14.3M | 385 `SLOW_WRITE`, 41 `FALSE_STALE`, 9 `SLOW_REPLY`. The first are in a partition split of 5.6 s |
| f375c143 | 4 × 3 | 94 | 20.6M | 3 `SLOW_FAILOVER`, of up to 3.2 s, and 1 `SLOW_REPLY`. Not traced |

On c1551ac2 the simulator caught 36 of its 37 planted bugs. It missed `placement_ignores_racks` in 3,000 seeds, which had taken 5,500 on 95571c12.
`feed_proof_before_publication` was removed after 8,000 seeds missed it; a directed test catches it. On e21c964c, `verify cluster` reported all 21 of its own,
one of them by another check than before.
