# A held meter's last gasp was ignored after a reset of its clock

A model that compared the fixes with 0.3.0 found this regression. A 15-minute meter rebooted with its clock at 2000, reported once and sent a last gasp, but was not an outage. A backfilled last gasp with `measured_ms` was ignored too.

**Cause.** `SourceUpdater.getNewestTimestampMs` required a held source's known zero to reach the highest stored timestamp, which was from before the reset.

**Fix.** That timestamp does not count if the event's clock may count from a boot, is 30 days or more behind it, or if the event's `measured_ms` reaches it.

**Test.** `SparseMeterOutageTest.aLastGaspAfterAClockResetIsDark` and `aBackfilledLastGaspAfterAClockStepIsDarkByItsMeasuredTime`.

**Cost.** As in 0.3.0, a queued last gasp of an unset clock can be a known zero after an unseen restart.

**Limit.** After a smaller step back without `measured_ms`, a held meter whose last gasp precedes the highest timestamp is dark only after its silence timeout. Its readings resemble [late ones from before an unseen reset](../sparse-meters.md#how-far-a-timely-reading-is-protected), whose last gasp would list a meter that has supply.
`SparseMeterOutageTest.aLastGaspAfterASmallStepBackIsDarkAtOnce` is an expected failure.
