# Queues and maps without a bound

A model that reviewed 0.3.0 listed five.

| Structure | Grew | Bound | Test |
|---|---|---|---|
| HTTP requests that wait for the node's loop | While the loop stalled. A request that had timed out kept its readings, outside the budget for bodies | 65,536, and then 503. A timeout drops the request | `NodeBridgeTest` |
| `EventChain` | While any look-up ran | The look-up is abandoned after 2M further events, and its batch is resent | `RebootLookupTest.aLookupThatRetainsTooManyLaterEventsIsAbandoned` |
| `RetainedExports` | With each move, while a standby was down | 50 MB within the site, above which the oldest are dropped. 50 MB to other sites, above which no more actors leave the site | `RetainedExportLimitTest` |
| `PendingImports` | With each move of a meter whose former partition is unreachable | 750,000 pairs of a source and a range, above which the partition receives no actors | `PendingImportLimitTest` |
| Tombstones | With each id that has left the partition. An id that returns takes its former handle | A quarter of the owner's heap, above which its partitions get no more sources | `TombstoneTest` |

The last three grow only with topology changes, so `GrowthLimits` refuses the next change before its commit. That costs one small request per edited partition, in a round trip that the change makes anyway.
One change can exceed a limit by its own size, and a reconciliation is never refused.

## Dropping exports was a loss

The first bound dropped the oldest exports to any destination. Within a site that is safe: a holder accepts the origin's checkpoint only with one of the destination that has the actors.
Nothing orders the copies of two sites. If the destination's site was then destroyed, and the archive of 32 MiB had evicted the same states, the meters restarted with empty rows and a loss report.
`ReconciliationTest.anEvictedStateIsReportedAsALoss` shows that outcome. It includes readings from before the time that the takeover prints, which no replay restores. No release had this bound.

## Tombstones are not freed

Clients, standbys and imports name a source by its handle alone. If another id took that handle, a client with an old look-up would write to the wrong meter, and its resend to the right one would count the reading twice.
Freeing one therefore needs a generation beside each handle in the ingest protocol, which was not built. `TombstoneTest.replacedMetersDoNotGrowTheirPartition` remains an expected failure.

**The limit on tombstones comes too late for whole replacements.** A tester replaced all meters of a site by new ids, at 40% of the admitted count. The fourth change exhausted a heap of 128 MiB, and the fifth one of 400 MiB, after the commit and again at the restart.
fd19e1b2 fails at the same change with 128 MiB. The check counts neither the live meters nor the edit's own tombstones. A lower limit was not built: it could refuse every change on a node whose partitions have been split, and that was not measured.
