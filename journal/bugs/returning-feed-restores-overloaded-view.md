# A returning feed restored an overloaded view

**Found** by a model that tested 0.3.0. A gateway was away for longer than `restore_after_ms`. 0.6 s after its return, before its meters had reported, the rule restored a transformer at 130 kW.

**Cause.** The held meters started the wait, and the timer required only a view that is not stale.

**Fix.** A scan states how long its held sources may need to report. The timer waits for that after the view was stale, and decides on a scan that started later.

**Cost.** With held meters, an overdue restore comes up to one report interval plus 6 s after a staleness or a change of owner.

**Test.** `CommandGateTest.aReturningFeedDoesNotRestoreAnOverloadedView`. `OwnRestoreTest.theTimeoutRestoresNothingWhileTheViewIsStale` required a restore within 2.5 s of the return, and now requires 6 to 8.5 s.
