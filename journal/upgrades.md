# Upgrades

## Problem

With the parking example on 0.1.0, a restart with a changed `applyEvent` made version 38 read 30 and then 60. An exception from
that method ended two of the site's three processes. Schemas had to be equal, so no release could add a field.

## Changing the code

Replicas take snapshots at different indexes. After a change of code each therefore has its own mix of old and new results.

| Option | Result |
|---|---|
| Jump versions once, at the activation | Rejected. Replicas still differ, so the next failover gives one version two values |
| Jump whenever the new owner's mix differs | Rejected. Versions are right, but the value changes back and forth with each failover |
| Keep the old jar, and replay with it | Rejected at first: it needs class loaders, and old code may throw. [Added later](bugs/known-88-upgrade-changes-earlier-events.md) |
| Make followers install a Raft snapshot | Needs a new state in replication, with a follower that cannot lead until then |
| **Log the leader's state as a checkpoint** | Chosen. Ordinary entries, which also repair a stopped replica |

Only the last was built then. Upgrading 300,000 meters from 0.1.0 logged checkpoints of 10.7, 12.3 and 13.3 MB, or 121 bytes per meter,
and the compared region's sums and counts of readings and overloads were unchanged.

The first rule was to activate a version once all voters have it. A rolling restart then has no owner while the last old node is
down, and one dead voter blocks the recovery from an exception. So a version activates when no running voter has the active one
and a majority has the new one. Versions need no order under this rule, and going back is the same operation.

A replay by new code applies that code to recent events. At first that included `isPlausible`, so a stricter check dropped saved
events. Saving every event on such a replay would have counted rejected no-data codes after any upgrade. The owner now decides before
it proposes, and logs the rejections. It decodes each batch a second time for that, and followers skip the check; neither was timed.

## Exceptions

A wrapper around each actor type would catch at the exact call. It would also merge the call sites whose type profiles let the
compiler inline `addInput`. The guard surrounds whole entries and publications instead, and the state counts as invalid afterwards.
It cannot tell an engine defect from the application's, so the simulator fails on any stopped replica of the grid.

A stopped replica writes no snapshot, which keeps the log that corrected code needs. An `IllegalArgumentException` from
`initializeRow` looks like a refused definition. A replay would then have skipped every event, so an event without a graph stops the replica.

## Settings

Each site has its own catalog, and one authority for settings would be unavailable in a split. Any catalog commits a change, and
each key's highest revision wins. Partitions copy the result through the activation entry, without a checkpoint.

## What the data of 0.1.0 found

`ReleaseDataTest` failed on the first activation entry, which advanced the owner time but not the logged wall clock. The next owner
added the outage a second time, and held every current reading as delayed by a week.

## Under faults

Two temporary patches put activations into the fault simulation. Each row is seeds 1 to 250, without a violation.

| Patch | Recovery p99 | Maximum |
|---|---|---|
| None | 2,151 ms | 2,351 ms |
| Every new leader logs a checkpoint | 2,151 ms | 2,351 ms |
| `cluster set` in a random site every 1.5 s | 2,851 ms | 4,051 ms |
