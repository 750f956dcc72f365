# Simulation seeds that still fail

**Found by** the simulator. A reviewer, a model, traced the first three. No fix was tried, and no oracle was changed.

| Workload and seed | How it shows | Cause |
|---|---|---|
| `rolled-back-commands` 600989 | A topology command fails with "in the phase LOCKED; expected PREPARED" | A site returns to disks from its preparation. The partition rightly refuses the commit, and the command does not start again. [Fixed](../recovery-register.md) |
| `site-loss` 602617 | A meter's newest reading is shown, and it counts as silent | Its timestamps count readings, and one overtakes a backlog of 11 s. That step looks like a delay |
| `ground-truth` 602698 | A view behind a healthy feed is degraded | A rebuild of the partition makes every feed confirm again, and the owner changes 0.1 s later |
| `rolled-back-commands` 505929 | The same | A reconciliation starts after a heal, and a reading waits meanwhile. [Traced and fenced](../recovery-register.md) |
| `site-loss` 500895 | Readings miss their deadline after a takeover | The seed reduces batches to two events and a few pending ones, so the backlog drains too slowly |
| `ground-truth` 609668 | A fresh view with a feed age of 385 ms lacks a reading that its feed had by then | An isolated former owner accepted a confirmation. [Fixed](../feed-instances.md#confirmations) |
| `ground-truth` 620693 | [`UNFLAGGED_FEED_LOSS`](../../docs/simulation.md#the-ground-truth-workload) | The oracle dated a change of feed from a delayed reading. Fixed in `MeterTruth` |
| `ground-truth` 624811 | [`REJECTED_READING`](../../docs/simulation.md#the-ground-truth-workload) | Not traced |
| `ground-truth` 628549 | [`FALSE_DEGRADED`](../../docs/simulation.md#the-ground-truth-workload) | Not traced |
| `ground-truth` 631952 | [`COMMAND_ON_HELD_VALUE`](../../docs/simulation.md#the-ground-truth-workload) | Not traced |

**Test.** `SimulationTest.formerlyFailingSeedsKeepEveryPromise`. Changes of the protocol have altered every run, so a passing seed does not show that its cause is fixed.
