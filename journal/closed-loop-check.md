# Commands on real processes, with a receiver that switches the load

**Problem.** Only the simulator had a receiver whose sheds change the readings during faults. That of `verify cluster` changes no load, and its bounds need a power that grows.
So `system-tests/closed_loop/check.py` is a separate script that uses only the public interfaces.

It runs two sites of three nodes, with twelve transformers under two wildcard rules that differ in their thresholds. A shed opens a breaker, limits a load, or takes a solar house below 0 W, and one in four
takes effect 11 s after `shed_effect_ms`. The receiver rejects one attempt in ten. Three dispatchers inhibit, release, shed and restore at random nodes, and abandon two requests at each paused node.
The faults come one at a time: a node is killed, paused or isolated, a site is killed, the sites are partitioned, or a transformer moves to the other site and rule.

| It fails if | By |
|---|---|
| A rule decides under an acknowledged inhibit | The decision's time; all processes share one clock |
| A request sends a command after its refusal, its reply or its client's timeout | The request's unique reason |
| A restore by condition has no low demand in the last 7 s, or a shed no high load | The true demand, which no shed changes |

## Runs

Each took 900 s, on three cores of a machine with a load average of about 50. None had a violation.

| Seed | Build | Faults | Acknowledged inhibits | Abandoned; refused requests | Sheds by condition | Restores by condition; by timer | Dispatchers' commands |
|---|---|---|---|---|---|---|---|
| 4 | Before the last two fixes of [moved views](bugs/moved-view-shed-by-two-rules.md) | 65 | 70 | 42; 77 | 109 | 10; 29 | 118 |
| 5 | With [the unknown state's](bugs/moved-view-loses-unknown-state.md) | 65 | 77 | 54; 70 | 102 | 9; 29 | 122 |
| 6 | With the rules' code of 7251c4c1 | 66 | 77 | 42; 84 | 86 | 8; 21 | 121 |

With `shed_effect_ms: 0`, which is false for this receiver, a run of 120 s failed with a restore at a demand of 110%. The other two checks were not tried on a planted bug.

**Not covered:** rollbacks, takeovers, slow meters, edits of the rules, simultaneous faults and missing commands. The simulator's `closed-loop` workload and `verify cluster` have most of those.
