# One reading that waited for a lost segment made its whole feed stale

**Found by** a model that tested [the wait for lost segments](reading-beside-missing-segment-not-applied.md). A meter whose clock counts from its boot rebooted into the range of a lost segment.
Its readings got `retry`, and the other meters of its feed were stale until `cluster acknowledge-loss`. A resend in that range had the same effect.

**Cause.** The router holds back a feed's confirmations for every refused reading. That suits an import, which ends by itself, but a loss lasts until an operator acts.

**Fix.** The owner refuses such a reading with a result of its own, `IN_LOST_RANGE`. The router resends it, but lets the feed pass.

**Open.** A reading that may follow a reboot still waits, and holds back its feed. Two histories send the same bytes at the same times: the meter has rebooted, or a gateway resends the lost readings at their pace.

| Option | After a reboot | After a resend |
|---|---|---|
| Wait, and hold back the feed (present) | The feed is stale | Exact |
| Wait, and let the feed pass | A reporting meter counts as silent | Exact |
| Save and count it, as 0.3.0 did | Exact | It counts twice |
| Save and show it without counting it | The count is too low, which the `retention` workload rejects in 5 of 20 seeds | Exact |
| Wait, let the feed pass, and mark only that meter as unreachable | The views are degraded, and the meter is unknown | Exact |

The last option is right in both histories, and was not built. A meter is unreachable only through its feed, so it needs a replicated status of its own, a log entry for a reading that is refused,
and that status in views, moves and the event log. Nothing in the meter's state can show that the reading is new: a lost segment has no bounds per meter, and any earlier run can have had its key.

**Tests.** `DeletedHistoryTest.aReadingThatWaitsForALostSegmentHoldsBackNoFeed`; `aRebootedMeterDoesNotWaitForALostSegment` is an expected failure.

**Cost.** One more result in the ingest protocol. If a set clock steps back into a lost range, its meter counts as silent while its readings wait.

The option that shows the reading is the commit "Show a rebooted meter's readings while a segment is lost", which the next one reverts.
