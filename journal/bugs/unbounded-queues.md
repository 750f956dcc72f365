# Queues and maps without a bound

A model that reviewed 0.3.0 listed five.

| Structure | Grew | Bound | Test |
|---|---|---|---|
| HTTP requests that wait for the node's loop | While the loop stalled. A request that had timed out kept its readings, outside the budget for bodies | 65,536, and then 503. A timeout drops the request | `NodeBridgeTest` |
| `EventChain` | While any look-up ran | The look-up is abandoned after 2M further events, and its batch is resent | `RebootLookupTest.aLookupThatRetainsTooManyLaterEventsIsAbandoned` |
| `RetainedExports` | With each move, while a standby was down | 50 MB, or the newest change. The owner logs a warning. A takeover can then need the archive for those meters' states, as before 0.3.0 | `RetainedExportLimitTest` |
| Tombstones | With each id that has left the partition | **None.** An id that returns takes its former handle, so there is one per meter that the partition has ever had | `TombstoneTest`, an expected failure |
| `PendingImports` | With each move of a meter whose former partition is unreachable | **None.** Each entry stands for acknowledged readings, so only a refusal of the move could bound it | |

The last two grow only with an operator's topology changes. Freeing a tombstone would need a proof that no client, standby or import still has its handle; that was not tried.
