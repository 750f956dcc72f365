# A timed restore did not wait for an overdue slow meter

**Found** by the simulator, in `closed-loop` seed 70140 of fd19e1b2, and traced by a model. A gateway paused while the demand rose, and `restore_after_ms` restored an overloaded transformer 1 s after the feed had returned.

**Cause.** The timer waits until each held meter has had time to report. A meter with a report interval stays live for three intervals, so this one was only unproven, with a value that was 28 s old.

**Fix.** The timer also waits for an unproven meter that has missed its interval by a silence timeout. Waiting for every unproven meter would delay each timed restore of slow meters by their interval.

**Test.** `OwnRestoreTest.aTimedRestoreWaitsForOverdueSlowMetersAfterTheirFeedReturns`.
