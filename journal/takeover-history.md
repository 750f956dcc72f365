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

**What remains.** A reading below the marks, such as a backfill that was acknowledged after the copy, is still `expired` inside a lost range. So is any replay into such a range after a day, or after retention has replaced the lost segment by its ranges.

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
