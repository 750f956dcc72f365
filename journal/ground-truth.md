# Ground truth in the simulator

## Problem

Release 0.1.0 passed 160,000 seeds while regions read `fresh` with frozen values, rules shed on them, and acknowledged readings
never showed. Its oracle compared copies with acknowledgements, and its workload was well-behaved:

| The simulator | So it missed |
|---|---|
| Exempted a meter from the feed check once it might be silent | A lost feed that turns `fresh` after 6 s |
| Had 8 meters in a region, and let any gateway fault excuse its whole site | A small feed that makes a region stale |
| Sent valid counters, with timestamps a millisecond apart | Resets, wraps, old backlogs and timestamps as sequences |
| Had rules on `reading_count`, whose condition was always true | Every false command, and every missing one |
| Damaged one disk per site | Versions that repeat after a rollback |

The new checks were derived from the promises, before the code that keeps them existed:

| Promise | What is checked |
|---|---|
| P1, P5 | A current reading that is acknowledged shows. A first attempt is saved in any order, and each reading counts once |
| P2, P3 | One value per version, and rising versions and command sequences, also across a rollback |
| P4, P6 | Never `fresh` behind a lagging feed; stale within 2 s above 10% of the sources, and never below; both ages are true; the counts say what is held |
| P7 | No command needs a held value or frozen time, and each command that live values justify comes |

## Options

| Option | Result |
|---|---|
| Extend the [digit encoding](simulation.md) | Its 8 meters cannot form a share under 10%, and thresholds need real power values |
| A reference model of silence, offsets and holds | It would repeat the mechanism with its mistakes, and break when the data path changes |
| Bounds per meter, summed per view (chosen) | One meter that may be ahead can hide one that is behind. Most bounds are exact, though, and single meters are read too |

It is a second workload, because it needs long runs with few faults of the cluster: under the first one's faults a view is rarely
usable for as long as a hold and its confirmation take. A run simulates 36 s. The oracle takes 14% of its CPU samples.

## On 0.1.0

Seeds 1 to 500 of the workload's first version, with each check reporting once per seed instead of ending it. The silent fields
stood in for the held ones, which 0.1.0 lacks. `FROZEN_HOLD` and `REJECTED_READING` were not yet corrected as described below.

| Check | Seeds | Check | Seeds |
|---|---|---|---|
| `FROZEN_HOLD` | 371 | `COMMAND_ON_HELD_VALUE` | 119 |
| `WRONG_HELD_COUNT`, `WRONG_HELD_POWER` | 344, 314 | `WRONG_UNREACHABLE_COUNT` | 88 |
| `WRONG_SILENT_COUNT` | 283 | `FALSE_DEGRADED` | 73 |
| `FRESH_WITH_OLD_VALUES` | 217 | `WRONG_READING_COUNT` | 56 |
| `UNFLAGGED_FEED_LOSS` | 178 | `REJECTED_READING` | 23 |
| `UNDERSTATED_FEED_AGE` | 164 | `MISSING_COMMAND` | 10 |
| `HIDDEN_READING` | 144 | `COMMAND_WHILE_BLOCKED` | 9 |
| `FRESH_BEHIND_FEED` | 128 | `COMMAND_ORDER` | 7 |
| `FALSE_STALE` | 124 | `TWO_VALUES` | 3 |

`SAVED_TWICE` and `VERSION_REGRESSION` did not fail. Five seeds ended because a watched view could not move.

## Where the oracle was wrong, or the design ambiguous

- **Confirmation.** The first `FROZEN_HOLD` counted a meter during the whole hold only if it reported after the hold's end. That
  failed 14 of 200 seeds. The invariant is that frozen time is no part of a hold, and a value is frozen only from the meter's last
  reading on. A meter now counts at each time that a later current reading follows.
- **Steady.** The design gives no duration. The oracle assumed 8 s after any long delay, and the product takes 10 s. It now allows
  14 s, but only after a clock step or a delay that may have become the usual one. An offset that returns gets no allowance.
- **Repeats of timestamps.** An owner keeps 16 steps, so a repeat of an older, already acknowledged reading may be `expired`.
- **A meter that joins a lagging feed** makes its views stale within 2 s of joining, not of the lag's start. They are never `fresh`.
- **A counter reset with a clock that was set back** can have exactly the identity and timestamp of a valid late event. No
  owner can tell them apart, so the workload does not combine the two on one meter, except for a clock that resets by decades.
- **A constant delay** without a feed equals a clock that was set back, and a meter's first reading has no usual offset. Both may be current.
- **A last gasp** may or may not be in `held_meter_count` and `silent_meter_count`. Behind a confirmed feed it must not block a rule.
- **A feed's first write to a partition** has no proof until one more round, so `degraded` is allowed for a second after it.
- **A late reading whose delay equals its clock's lead** looks like a current one of a corrected clock, and may be a conflict.
  A second attempt that is already in flight can still be saved, so the reading may count until every attempt is rejected.
- **A reading that is also sent as backfill** ends no silence if that copy arrives first. The history workload missed this race.

## What it found in the new code

| Check | Share of seeds | Cause |
|---|---|---|
| `FALSE_DEGRADED` | 12% | Owner time jumped after a site's restart, which raised every meter's offset and held it for over 10 s |
| `FALSE_DEGRADED` | 1% | A coarse clock's first reading after a gap looked delayed |
| `HIDDEN_READING` | 0.5% | After a reset of counter and clock, a sequence inside a gap was saved as a late event |
| `UNDERSTATED_FEED_AGE` | 0.3% | A moved meter's reading on an outdated route did not hold its feed back |
| `REJECTED_READING` | 0.3% | The retry of a backlog without sequences expired; a clock that is constantly ahead caused a conflict |
| `WRONG_READING_COUNT` | 0.1% | After a rollback, a reader applied the lost history's proof to the new history's row |
| `FRESH_BEHIND_FEED` | 0.1% | A meter that joined a feed without any proof retained its earlier feed time |

With these fixed, 13 of the 2,500 seeds from 20000 failed on 192f88fe. One was the conflict that is now allowed, and the others:

| Seeds | Cause |
|---|---|
| 20173, 20570, 21227 | A wrong clock, one far-future timestamp and then one far-future sequence: the next readings are saved as late events |
| 21684 | Backfill with a far-future sequence replaces a newer reading |
| 20699, 21521, 22421 | A reading of a meter that a move has frozen does not hold its feed back |
| 20281, 20636, 20667, 22181 | A meter with a wrong clock stays held although its readings are timely. The first event of a steady offset may itself be late, which restarts the 10 s |

## Planted bugs

Each of 21 bugs was caught by its check within 270 seeds, most by a tenth of the seeds or more. The rarest need a rollback
(`command_sequence_from_index`, 1 of 90; `versions_repeat_after_rollback`, 1 of 270) or a source that turns held in a hold
(`hold_without_restart`, 2 of 90). One bug first counted as caught only because its seed failed without it too, so the script now
checks that.

Two more false alarms came from 15,000 seeds. In seed 8140363 a rollback took a feed's only source, so the feed was new again and
degraded until its first confirmation; lost readings no longer count as joining a feed. In seed 8121239 every node was exempt, and an
HTTP gateway posted to the paused one five times in a row; a feed may now be lost for 2 s after such a request.

Three false alarms concerned event identity. A Java writer retries by itself, so its repeat can expire after one counted attempt;
views must still count the reading. An attempt that is in flight can be a conflict after a reset, which is allowed only for an
acknowledged reading. After a rollback, a withheld reading from before a reset can have the highest sequence; it may be shown, but not as live.
