# A holder's slow clock made its old copy the newest (record-2)

Found by the record tester, a model. A takeover lost 40 s, and the status gave a lag of 6 s.

**Cause.** Copies were ordered by their lag, which a restarted holder derives from its wall clock.

**Fix.** A report says how much of its lag is measured. Unless the measured parts decide, log indexes do. The status checks an estimated lag
against the command's clock; the metric does not.

**Cost.** None.

**Tests.** `StandbyFaultTest.aHolderThatRestartsWithASlowClockDoesNotDisplaceANewerCopy`. On real processes,
`recovery/record_2_standby_slow_clock.py` passes.
