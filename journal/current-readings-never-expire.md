# Deleted ranges and current readings

**Problem.** A deleted or lost range is a box around readings that are gone. One wrong timestamp stretches it across the present, and a rebooted meter's clock can return into it. Current readings were
then [rejected](bugs/current-readings-rejected-as-expired.md) or [not applied](bugs/expired-lost-segment-covers-the-present.md). Boxes that 0.3.0 has stored cannot be split again.

All options were compared by reasoning.

| Option | Verdict |
|---|---|
| Only build better ranges | Needed, but leaves the stored ones, and a future range is reached by the present one day |
| End a range at every jump of the timestamp | Each outage would use one of the 16 ranges, and close a gap of missing readings instead. A range ends only between the past and the future |
| Limit every search by `retained_from_unix_ms` | Wrong. An import lists its ranges before it raises that time, so a search could skip them and then see no pending import |
| Any timely reading is new | Wrong with a short retention: a resend from 20 s ago would count twice |
| **Overrule the ranges in the verdict** | Chosen: one place, for every kind of range, with the state of one moment |

The verdict uses three facts. A source's timestamp mark bounds all its saved readings. A deleted reading was saved before `retained_from_unix_ms`, so its timestamp is at most 120 s later unless its source is
recorded as a fast clock. For such a source only a timely reading that is not backfill is new.

The first version of that was wrong. `retained_from_unix_ms` falls when a lost segment returns, so a look-up that had seen the segment as lost was judged with a time before it, and a resend counted twice.
The `retention` workload found that in 1 of 200 seeds. Such a look-up now runs again (`DeletedHistoryTest.aResendIsCountedOnceIfItsSegmentReturnsDuringItsLookup`).

## Clocks that restart at a default date

Two histories send the same request: a meter reboots, and sends sequence 1 with its default date; or a gateway resends the first reading of the previous run, after retention and not as backfill.
Reboots are routine, and such a resend is over seven days late, so the reading is saved.

| Which timestamps may count from a boot | Verdict |
|---|---|
| Those that a range records as far behind their saved time | Stored ranges lack the flag, and an old backlog that is uploaded twice would count twice |
| Those more than some years old | A correct clock's readings would reach that age |
| Those that keep a clock's pace for a while | Rejects the first readings, and a gateway that resends with a constant delay keeps that pace too |
| Those before 2022 | The first fix. An archive of any year from 1998 to 2021 then counted twice when it was uploaded again after retention, which 0.3.0 had refused |
| **Those before mid-1998, in 2000, 2010 or 2020, and the later ones of a meter that began there** | Chosen. A wrong `expired` acknowledges nothing, whereas a wrong `saved` counts twice, so only the usual default dates get the benefit of the doubt |

A clock that restarts at another date, inside its own deleted range, stays `expired` without `measured_ms` or a new `generation`. Nothing is acknowledged in that case, so nothing acknowledged is lost.
