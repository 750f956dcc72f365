# A held meter's last gasp was ignored after a reset of its clock

A model that compared the fixes with 0.3.0 found this regression. A 15-minute meter rebooted with its clock at 2000, reported once and sent a last gasp, but was not an outage. A backfilled last gasp with `measured_ms` was ignored too.

**Cause.** `SourceUpdater.getNewestTimestampMs` required a held source's known zero to reach the highest stored timestamp, which was from before the reset.

**Fix.** That timestamp does not count if the event's clock may count from a boot, is 30 days or more behind it, or if the event's `measured_ms` reaches it.

**Test.** `SparseMeterOutageTest.aLastGaspAfterAClockResetIsDark` and `aBackfilledLastGaspAfterAClockStepIsDarkByItsMeasuredTime`.

**Cost.** As in 0.3.0, a queued last gasp of an unset clock can be a known zero after an unseen restart.

**Limit.** After a smaller step back without `measured_ms`, a held meter whose last gasp precedes the highest timestamp is dark only after its silence timeout. `SparseMeterOutageTest.aLastGaspAfterASmallStepBackIsDarkAtOnce` is an expected failure.
These two histories send the same three requests, 2 s apart:

| Request | The meter is dark | The meter has supply |
|---|---|---|
| Sequence 1, the correct time | Its present reading | Its first reading after an outage of an hour, which has reset its counter |
| Sequence 2, an hour earlier | Its clock has stepped back | A reading from before that outage, which a relay had queued |
| Sequence 3, an hour earlier, 0 V | It loses its supply | That outage's last gasp |

Trusting the last gasp would list the second meter, and log an outage for it, until its next report. `RestartOrderTest.aLastGaspFromBeforeAnUnseenResetIsNoKnownZero` forbids that. With `measured_ms` both histories are right.
