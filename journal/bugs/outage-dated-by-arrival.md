# A slow meter's outage of 10 minutes was logged as 3 s

**Found** by a model that tested 0.3.0. If the last gasp and the next reading were in one request, nothing was logged.

**Cause.** The scan dated an event by the arrival of the meter's newest reading, and saw only the state after a whole batch.

**Fix.** The capture takes the reading's own time where `SourceObservations.getEventMs` trusts it. A silence starts at its last reading's time by the same rule.

**Cost.** A meter whose clock is behind by less than its silence timeout has its events dated that much early, unless it has `measured_ms`.

**Test.** `CapturedTransitionTest.delayedReadingsOfSlowMetersKeepTheirTimes`; the planted bug `outage_dated_by_arrival`.
