# A restore of all views was sent by a later `rules apply`

**Found** by a model that tested 0.3.0. On a cluster restored from a backup the request exited with 0 and sent nothing, until `rules apply` sent a restore to an overloaded transformer.

**Cause.** The request was stored without the check of the suspension that a single view gets, and the suspension only postponed it.

**Fix.** It is refused, and no suspended state stores it. A request that comes from a backup, or from a history that lost entries, is cancelled.

**Cost.** None.

**Test.** `CommandDeliveryTest.aRestoredRuleSendsNothingUntilItIsAppliedAgain`.
