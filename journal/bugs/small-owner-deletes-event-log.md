# One small disk deleted the event log on every replica

Found by a model that tested 0.3.0. A node with a limit of 1 MiB owned a partition for seconds in a rolling restart, and 36,000 of 48,000 events were deleted on all three replicas.

**Cause.** `StreamCompactor` expired events and samples by the owner's own limit, divided by its number of replicas. Readings used the voters' median, but with an even number of voters
that was the vote of exactly half, as the same tester read in the code.

**Fix.** Each voter reports a cutoff for each kind, and every expiry for lack of room needs more than half of the voters. See [disk-quotas.md](../disk-quotas.md), which has the cost.

**Tests.** `EventQuotaTest.anOwnerWithASmallDiskDeletesNoEvent` and `DiskLimitTest.oneOfTwoVotersExpiresNothing`. `EventLogTest.aCursorBehindExpiredEventsGetsAGap` needs a lower limit
than before, since events now use the free room.
