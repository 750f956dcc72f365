# A last gasp at the end of a backlog was no outage for 6 s

**Found** by a model that tested moves. A gateway resent a reading and a last gasp that were 15 s old. `outages` lacked the transformer for 5.8 s, and without a feed the log dated the outage by its arrival.

**Cause.** The delayed reading made the meter count as reporting, and only the last gasp of a slow meter or of backfill ended that. The wait protects [a meter that keeps reporting with an earlier clock](late-last-gasp-lists-reporting-meter.md).

**Fix.** A last gasp that is the newest reading ends the reporting, unless readings with earlier timestamps have arrived within the silence timeout.

**What remains.** Without a feed, the disconnection itself is logged as an outage, [as documented](../../docs/events.md#limits). The delayed reading ends it, so the real outage is a second one.

**Tests.** `RestartOrderTest.aLastGaspAtTheEndOfABacklogIsAnOutageAtOnce` and `CapturedTransitionTest.aLastGaspAtTheEndOfAFeedsBacklogIsListedAtOnce`.
