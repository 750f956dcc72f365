# A budget in bytes for the readings that move with states

## Problem

A moved state must not count a reading that only the origin's site stores, so the readings that its standby lacks move inside it. They pass through the destination's log and stay in every replica's memory until they are sealed.
Their size is rate times lag, and neither has a bound. [A backlog stopped a site](bugs/move-after-backlog-exhausts-heap.md).

## Options

| Option | Result |
|---|---|
| Limit the bytes, and leave the rest to the import | No crash, but a takeover loses the rest. That was the known issue, for more moves |
| Copy segments to the destination before the activation | Needs the destination's series before it has the sources, and a second kind of staged state. Not built |
| Wait before the freeze | Never ends while a backlog continues |
| Wait, frozen, for the standby's regular copy | Up to 8 s and the 8 s until the next poll; never with a long `standby_interval_ms` |
| **Wait, frozen, and ask the standby to copy now** | Chosen. A frozen source saves nothing, so one copy suffices. A copy counts as complete 2 s before its start, which sets the wait |

A committed change cannot be cancelled, so the initiator first asks each origin whose sources leave the site. An origin whose standby is over 30 s behind runs the export as a trial, and refuses if it would have to wait.
A move within a site is not refused: the standby copies both partitions in one round, and a site must be able to split during a network partition.

The budget is 16 MiB for a change, divided among its origins, and 256 bytes per source, so that a split of a large partition with regular readings does not wait. Half is shared evenly, and only that half may hold the margin for backups.
The other half goes to the sources that need it, so a few busy meters among many cause no wait.

## What failed

The first version waited without a limit. A copy on request catches the change in its frozen phase, and after a takeover from that copy the coordinator repeats the export. That waited for the new standby, which copies a partition only once it is verified,
which needs the end of the change. An unverified origin therefore never waits. A recovered sibling partition could close the same cycle, so the wait ends after 60 s, with a warning.

## What remains

A takeover can still lose moved readings, all within the interval that it prints, if the standby fails less than 30 s before a move that exceeds the budget, stays down for 60 s, and the origin's site is destroyed before the import ends.
`MoveBudgetTest.aTakeoverAfterAMoveThatWarnedKeepsTheMovedReadings` shows it as an expected failure, and then that a resend stores each reading once.

Those readings are on no disk outside the destroyed site, so the same takeover loses them without the move (`aTakeoverBesideAFailedStandbyLosesTheReadingsWithoutAMove`). Waiting longer or refusing the move would save none. A takeover from a backup likewise loses only what followed the backup (`MovedReadingsTest`).
No change to the move can do better than that history, unless it copies the readings before the activation, which is the option that was not built.

## Cost

A move between sites takes one more round trip before its commit. A move that exceeds the budget is frozen for longer, or refused while the standby is down.
