# A last gasp behind a lagging or interrupted feed was not logged

**Found** by a model that tested 0.3.0. `outages` confirmed the outage, and the log had only `feed_lost`. A second model showed the same for a last gasp that had waited 8 s for its feed.

**Cause.** The scan skipped every source of a lost feed, and then deferred a late last gasp as if it were mere silence.

**Fix.** A reading is captured whatever the state of its feed. The part of its period that the report already counts as unknown is the period's `unknown_ms`, so no second counts twice.

**Cost.** None.

**Test.** `CapturedTransitionTest.aLastGaspBehindALaggingFeedIsAnOutageOfUnknownTime` and `aLastGaspThatHasWaitedForItsFeedKeepsItsTime`; the planted bug `lost_feed_hides_last_gasp`.
