# A move after a backlog exhausted the destination's heap

**Found by** a model that tested 0.3.0. 660 meters delivered 35M old readings in 45 s and then moved. All three destination nodes stopped with `OutOfMemoryError`, and again after their restart.
The known issue that a move above 4M lag-seconds times meters could lose stored readings at a takeover had the same cause.

**Cause.** The readings that move inside the states were limited by sources times seconds, which assumes one reading in 2 s, and by 512 KiB for each source. Beyond those limits, readings that the standby lacked were omitted silently.

**Fix.** `ExportBudget` limits a change in bytes, and an export that exceeds it waits for the standby. [The decision](../move-budget.md) has the options.

**Test.** `MoveBudgetTest`. It replaces `MovedReadingsTest.aMoveThatExceedsItsLimitLosesOnlyWhatTheStandbyLacks`, which asserted the loss.

**Cost.** See the decision.
