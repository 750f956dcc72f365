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
