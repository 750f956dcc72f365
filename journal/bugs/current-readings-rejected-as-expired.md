# A rebooted meter's current readings were rejected as `expired`

**Found by** two models that tested 0.3.0. In both cases the meter's counter restarted after retention had deleted its first readings, every current reading was `expired`, and its transformer was an outage.

| Trigger | Cause | Fix |
|---|---|---|
| One deleted reading had a timestamp a year ahead | Consecutive sequences were joined whatever their timestamps, so one range covered the coming year | A range ends between a past and a future timestamp, and that gap is closed last. A timely reading overrules the ranges that are already stored |
| The clock restarts at 2000-01-01 after each boot | Only timestamps before mid-1998 could count from a boot | Those of 2000, 2010 and 2020 can too |

[The decision](../current-readings-never-expire.md) has the options, and the case that stays undecidable.

**Tests.** `DeletedHistoryTest`: `aDeletedFutureTimestampExpiresNoOtherReading`, `aCurrentReadingIsSavedWhenTheClockReachesADeletedRange` and `aClockThatRestartsAtItsDefaultDateIsNotExpired`.

**Cost.** A reading from those three years that is resent after retention, neither as backfill nor with `measured_ms`, now counts twice, as one from before 1998 did. The first fix did that for every year before 2022; `aResentArchiveIsExpired` fails with it.
