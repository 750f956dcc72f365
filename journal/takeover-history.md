# Stored readings in takeovers and site moves

## A replay beside missing segments

**Problem.** A standby that is new, or at its size limit, lacks segments. After a takeover, current readings raise each meter's marks, so the replay needs look-ups. A missing segment is known only by
four ranges of timestamps. A replayed reading within 60 s of one got `retry` for 20 s. One inside a range, as from a slow clock, then got `expired`, although it had been acknowledged and was in no copy.

| Option, compared by reasoning | Verdict |
|---|---|
| A copy counts only with every segment | A new standby would have no copy for hours, and one at its limit never |
| Save whatever a lost segment might hold | The replay overlaps the copy, so readings would count twice |
| **The epoch's first entry records each source's marks and the listed segments** | Chosen. A reading above those marks is in none of those segments. By their encoding they add about 9 B per meter to a checkpoint, for a day |

`HistoryTransferTest.theReplayAfterATakeoverIsSavedAlthoughEverySegmentIsLost` fails without it.

## A reading below the marks

**Problem.** Such a reading in a lost range got `expired`, although it could be a backfill that was acknowledged after the copy.

Two histories give the standby the same rows. A meter has saved the sequences 1, 2 and 4, or else 1, 3 and 4. Both copies have a count of 3 and a mark of 4, and then sequence 3 is sent.

| Option, compared by reasoning | Verdict |
|---|---|
| Replicate the owner's key gaps | Exact for two gaps per meter only. It costs a record for each meter that loses readings, in the apply loop and each checkpoint |
| A new standby first gets a summary of the keys | The owner would read seven days of segments for it, which takes about as long as sending them |
| Save and apply it | A Kafka source reads its topic from the start after a restore, so every lost reading would count twice |
| **Store it and do not apply it** | Chosen. It is stored in both histories, so a resend also repairs the lost range. `reading_count` is exact in one, and too low by one in the other |

The ranges that a move imports for a lost segment carry a flag, so the outcome follows the meter. `HistoryTransferTest.aBackfillIntoALostSegmentIsStoredAndNeverCountsTwice` covers both histories.
Since then, this holds only [after an operator has acknowledged the loss](bugs/reading-beside-missing-segment-not-applied.md).

The `site-loss` seeds 8100174 and 9100149 shorten the recent period below the 60 s that a look-up reads, so a healthy standby's copy counted without segments that its replay needed, and the replay waited for the loss timeout of 20 s.
A copy now always needs the segments of its last 120 s. That changes nothing at the default of 15 minutes.

## The slow return of a site

`move-site` to empty nodes took [36 s against 13 s](identity-cost.md) in 0.2.0. Its preparation had two new waits. Each trial waited for two minutes of segments on every voter.
The first copy at each next holder waited up to 10 s for segments. Neither protects data, since the former nodes and holders keep their files, so both downloads now run in the background.

`bench site-loss --sites 3 --meters 900000 --sequences mixed --seconds 8 --warm-up-seconds 10` on 10 cores of a shared machine, one indicative run each. The two changes were not measured separately.

| | `move_ms` | `move_back_ms` | `return_ms` | Their stale times, ms | Correct |
|---|---|---|---|---|---|
| With the waits | 13,445 | 11,545 | Over 30,000 | 740, 664, 1,395 | No |
| Without | 11,220 | 6,274 | 7,416 | 1,665, 718, 1,885 | Yes |

These times end when the regions are fresh. The command itself then waits for the segments, whose transfer is no faster than before, and late readings get `retry` until theirs have arrived.
The downloads now overlap the cutover, which may explain the longer stale times.

## A repeated restore

A lead said that a restore which is repeated while gateways run exits with 1. By the code that is intended: the cluster no longer equals the backup, and the message says that an earlier command restored it.
