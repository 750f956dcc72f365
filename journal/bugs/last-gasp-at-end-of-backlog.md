# A last gasp at the end of a backlog was no outage for 6 s

**Found** by a model that tested moves. A gateway resent a reading and a last gasp that were 15 s old. `outages` lacked the transformer for 5.8 s, and without a feed the log dated the outage by its arrival.

**Cause.** The delayed reading made the meter count as reporting, and only the last gasp of a slow meter or of backfill ended that. The wait protects [a meter that keeps reporting with an earlier clock](late-last-gasp-lists-reporting-meter.md).

**Fix.** A last gasp that is the newest reading ends the reporting, unless readings with earlier timestamps have arrived within the silence timeout.

**Tests.** `RestartOrderTest.aLastGaspAtTheEndOfABacklogIsAnOutageAtOnce` and `CapturedTransitionTest.aLastGaspAtTheEndOfAFeedsBacklogIsListedAtOnce`.

## Two outages for one

Without a feed, the disconnection itself is logged as an outage, [as documented](../../docs/events.md#limits). The backlog's first reading ended it, and its last gasp started a second one. Without `measured_ms` both had the time of their arrival, so one outage was split in two.

**Fix.** The end of a silence is cancelable if its reading is delayed, and follows the previous one within the silence timeout by the meter's clock. A last gasp in the same log entry cancels it, unless it is dated over 6 s later.
Without that bound, an hour of supply behind a disconnected gateway would count as interrupted although `measured_ms` shows the supply.

**Tests.** `CapturedTransitionTest.anOutageDuringADisconnectionWithoutAFeedIsLoggedOnce` and `twoOutagesDuringADisconnectionWithoutAFeedStayTwo`.

**Open.** Beyond that bound, or if the last gasp is in a later request, the log has both outages. The first is logged 6 s after the last reading. Until the backlog arrives, a meter that has lost its supply without a last gasp has sent exactly the same requests, and a logged event cannot be withdrawn.
`anOutageLongAfterADisconnectionWithoutAFeedIsLoggedOnce` is an expected failure.
