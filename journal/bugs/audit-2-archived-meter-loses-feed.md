# audit-2: a meter from the change archive lost its feed

**Found by** the audit tester, a model.

**How it showed.** A feed stopped, its transformer moved, and the destination was taken over from an older copy. The transformer went from `stale` to `degraded`, and was listed as an outage.

**Cause.** `ActorState.markOutdated` cleared the feed, so that none would vouch for the archived value.

**Fix.** The meter keeps its feed, like every other meter of a restored partition. It is held until it reports.

**Cost.** A feed that was retired after the move returns, and must be retired again.

**Test.** `EpochStartTest.aMeterFromTheArchiveStaysBehindItsStoppedFeed`, and `history/audit_2_restored_meter_loses_feed.py`.
