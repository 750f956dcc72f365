# One reading that waited for a lost segment made its whole feed stale

**Found by** a model that tested [the wait for lost segments](reading-beside-missing-segment-not-applied.md). A meter whose clock counts from its boot rebooted into the range of a lost segment.
Its readings got `retry`, and the other meters of its feed were stale until `cluster acknowledge-loss`. A resend in that range had the same effect.

**Cause.** The router holds back a feed's confirmations for every refused reading. That suits an import, which ends by itself, but a loss lasts until an operator acts.

**Fix.** The owner refuses such a reading with a result of its own, `IN_LOST_RANGE`. The router resends it, but lets the feed pass.

**After a reboot.** That fix left out a reading that may follow a reboot, which still held back its feed. Two histories send the same bytes at the same times: the meter has rebooted, or a gateway resends the lost readings at their pace.

| Option | After a reboot | After a resend |
|---|---|---|
| Wait, and hold back the feed | The feed is stale | Exact |
| Wait, and let the feed pass | A reporting meter counts as silent | Exact |
| Save and count it, as 0.3.0 did | Exact | It counts twice |
| Save and show it without counting it | The count is too low, which the `retention` workload rejects in 5 of 20 seeds | Exact |
| Wait, let the feed pass, and mark only that meter as unreachable | The views are degraded, and the meter is unknown | Exact |
| **Wait, let the feed pass, and hold only that meter** | The meter is held, and is no outage | Exact |

An unreachable meter would need a replicated status of its own. A held meter that is still reporting exists already, as in a probation, so the last option only needs a log entry:
the verdict `REBOOT_IN_LOST_RANGE` stores nothing, and sets that status. An owner logs it once for each reading, since the retries would otherwise hide a later outage.

The reading itself cannot be saved and counted: a lost segment has no bounds per meter, and any earlier run can have had its key. So the meter shows no new value until its timestamps leave the range, the segment returns, or the loss is acknowledged.

**Tests.** `DeletedHistoryTest.aReadingThatWaitsForALostSegmentHoldsBackNoFeed`, and `aRebootedMeterThatWaitsForALostSegmentIsHeldAndHoldsBackNoFeed` with both histories.
The latter replaces an expected failure that required `saved`, which counts twice or too little in one of them.

**Cost.** One more result in the ingest protocol. If a set clock steps back into a lost range, its meter counts as silent while its readings wait.
After a change of owner, the retries make a meter reporting once more, for its silence timeout.

The option that shows the reading is the commit "Show a rebooted meter's readings while a segment is lost", which the next one reverts.
