# A failover moved a sole gateway's dark meters behind `NAME~shared`

**Found** by the overloads tester, a model. Of two renamed gateways, one restarted as `NAME`. After a later failover, the views of its dark meters stayed stale.

**Cause.** An [earlier fix](holds-lead-restarted-gateway-vouches.md) took an unconfirmed `NAME~ID` for a rename that had just happened. At a new owner, every feed is unconfirmed.

**Fix.** An owner marks `NAME` only if it saw that writer id before the rename, and only once. The replicated feed table cannot decide this, because a renamed writer
also queries partitions in which it has no source.

**Cost.** If the owner changes between the rename and the move to `NAME~shared`, about one staleness timeout later, the dark meters stay behind `NAME`.
A process that restarts as `NAME` then vouches for them, as in [connectors-1](connectors-1-shared-feed-name.md). Closing that window needs the conflict in the log
before the rename, which was not attempted.

**Test.** `SharedFeedNameTest.aRestartedGatewayKeepsItsOwnMetersAcrossAFailover` failed before the fix. `aGatewayThatWasRenamedJustBeforeAFailoverDoesNotVouchForTheOther`
is the expected failure for the cost. The script is `views/overloads_1_failover_marks_sole_feed_shared.py`.
