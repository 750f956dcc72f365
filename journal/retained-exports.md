# An origin retains the states of moved actors

## Problem

After a move within a site, only the destination had the meter's state. If it lost every replica before the next standby copy, a copy with the origin's new checkpoint would have lacked the meter. So the standby kept the old
checkpoint of every edited partition, and a takeover lost their later readings too. A copy that met a topology change was also repeated, up to four times.

## Options

| Option | Result |
|---|---|
| Archive every export in the catalog, as for moves between sites | The least code, and not built. The archive has 32 MiB, so a large change would evict its own edits, and each move would wait for a catalog write while its meters are frozen |
| **Keep the exports in the origin's state until the standby has the destination** | No limit and no wait. A checkpoint carries the exports for 10 to 15 s |

A checkpoint states which destinations' versions it has released, so the holder checks a set of checkpoints instead of trusting the order in which they were taken. The repeated capture is gone.

## What remains

We expected to delete the conservative selection too. But a takeover from mixed checkpoints replays edits from the archive, and a site that was cut off during the change has the only copy of those. If its catalog is down as well, the
edited partitions still keep their last checkpoints.

## Tests

`StandbyFaultTest.theOtherPartitionsAreCopiedIfOneLosesItsOwnerRightAfterAnEdit` and `ReconciliationTest.anOriginRetainsAnEvictedStateUntilTheStandbyHasItsDestination`.
