# Version histories and the median clock

## Problem

A subscriber took any proof of its publisher for its own copy, on the argument that a higher version is a later row. That fails
when a log goes back: after all disks of a site returned as old copies, other sites showed frozen rows as fresh. Three unrelated
jumps existed, for forced recovery, moves and added actors, and one could undercut another. Each edit also added 2^32 to the
cluster's highest version, so an edit every 8 s would have passed 2^53 within 200 days.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who logs a restart's discontinuity | Replication, before the term's first configuration | The owner's first entry: a leader can die after the voters joined and before it, and the next election looks ordinary |
| Where the history id travels | In `SUBSCRIBE` and `JOIN`, one byte each while it repeats. The publisher joins a link to proofs only if the histories match | In each proof: 8 bytes per renewal, and WebSocket clients that ignore it would stay frozen and fresh |
| A logged input with a higher version | It has no proof until the table has one from after the owner's start; then the table's row replaces it | A history id per input in the log: a new stored column, and a report path for one more holder |
| Margin of a move | 2^26, [deferred](bugs/known-31-rollback-lowers-versions.md) where it would pass the clock bound | 2^32, which is 68 minutes of the clock per move and leaves 2M changes |
| End of a loss report | An operator acknowledges it | Expiry: either it is missed, or it blocks scripts that wait for `--check` |
| Estimating a peer's clock | Its offset from the monotonic clock, the highest of the last 1 to 2 s | The latest sample: frames that waited during a pause make both peers look slow |
| Two clocks only | The later one | The earlier one rejects correct readings; the later one at worst holds them |

## Wrong guesses

- Adding the detected sleep to the monotonic clock, for suspended machines. A forward step of the wall clock counts as sleep, so
  one node's step moved all three estimates by 120 s. Servers are assumed not to be suspended.
- Keeping a copy's proof for the row that replaces it, as after a failover. A site that came back from old disks within a second
  showed an old region as fresh. Dropping it at every new history would make views stale at each topology change.
- The first handling of logged inputs also logged the row of a table that was merely behind. The simulator found views going
  back in 19 of 400 seeds.
- Reporting only versions that block a row. With correct clocks the jump already passes them, and the loss would go unreported.
  The owner now keeps the last version of 64 former histories, and nodes report each version that another history replaces.
- Whole seconds in the clock's bound, and 2^20 on top of it. Each jump then ran up to 1.25 s ahead of the clock. In seed 8080501 a site
  restarted and was rolled back 0.2 s later. Only a client held the lost version, and it stayed stale with correct clocks. The bound now
  has milliseconds, and nothing is added to it while it is the highest.
