# Checking real processes against what the meters measured

0.1.0's [`verify cluster`](promise-check.md) passed frozen values that read `fresh`, commands on them, and lost readings.
Its only truth was what had been acknowledged. Its outages were under 8 s and hit only feeds, and it accepted any status
once a meter was silent. Its rules had no hold, its power only grew, and every reading had a sequence.

The checks below come from the design and the user documents. The engine was read afterwards, to plant bugs and to diagnose.

## What is promised

| Promise | Check |
|---|---|
| A value that is not held is current: a copy has what its feeds had `feed_age_ms` ago | `OLD_VALUE`, `WRONG_FEED_AGE` |
| Behind a lagging or lost feed a view is never fresh, and is stale exactly above 10%, until the feed returns or is retired | `UNFLAGGED_CUT`, `STALE_BY_SMALL_FEED`, `WRONG_STATUS`, `SLOW_HEAL` |
| Silent meters, backfill, backlogs and old timestamps are held, with the signs apart; a duplicate ends no silence | `UNFLAGGED_HELD` |
| A numbered meter with a wrong or stopped clock stays live | `FALSE_HELD` |
| An acknowledged current reading shows; a reset is shown or is a conflict; a no-data code is rejected | `HIDDEN_READING`, `WRONG_REPLY` |
| Without sequences, a first attempt inside a gap is saved in any order | `MISSING_READING`, `WRONG_REPLY` |
| P7: no command rests on a held or frozen value, or on too many held meters | `UNJUSTIFIED_COMMAND` |
| P7: no small fault blocks a command; a last gasp behind a feed is a known zero | `BLOCKED_COMMAND` |
| After a rollback, readers get the new values or stale, versions and command sequences rise, and the loss is reported | `MISSING_READING`, `TWO_VALUES`, `VERSION_REGRESSION`, `UNREPORTED_LOSS` |

## Options

| Option | Verdict |
|---|---|
| Add the faults to the existing workload and schedule | Its bounds need a power that grows. At one fault at a time, 15 minutes have room for about 40 outages of over 10 s, and separate machines get none |
| Twelve small regions with recorded measurements, each with its own scenarios | Chosen: 253 scenarios in 410 s, overlapping node faults, with exact shares in any topology |
| Predict each rule's decisions with a model | Needs the time at which the owner applied each reading, which no client sees |
| Bound each meter by its newest acknowledged and newest sent reading | Chosen. A command must pass on the most favorable values, and must come on the least favorable ones |

A rollback withdraws the acknowledgements since the disks were copied, and the gateways send those readings again. That
site's lower bounds are therefore weaker for the few seconds before the kill.

## Planted bugs

Each ran for 50 or 90 s on two sites of three nodes. The counts are those of the expected check. The first five ran on an
overloaded machine, which does not matter to their checks.

| Bug | Violations |
|---|---|
| A conflict is saved as a late event | 4,959 `HIDDEN_READING` |
| A feed that is behind keeps confirming | 2,344 `OLD_VALUE` |
| The owners' age is reported as the feed's | 16,557 `WRONG_FEED_AGE` |
| Stale only above 20% | 8,354 `UNFLAGGED_CUT` |
| No version jump after a rollback | 45,778 `MISSING_READING` |
| Stale above 5% | 21,685 `STALE_BY_SMALL_FEED` |
| A delayed reading is current | 2,519 `UNFLAGGED_HELD` |
| A stopped clock is held | 46,657 `FALSE_HELD` |
| A hold needs no confirmation | 5 `UNJUSTIFIED_COMMAND` |
| A rule needs a fresh view | 2 `BLOCKED_COMMAND`. None on the overloaded machine, where few readings are prompt enough to require a command |
| A loss is not recorded | 2 `UNREPORTED_LOSS` |

## Findings

Both are from 192f88fe on otherwise idle machines with 8 cores.

| Run | Violation | Cause |
|---|---|---|
| Seed 12, 50 s of splits and moves; also seeds 11 and 13 | `OLD_VALUE`: fresh with a `feed_age_ms` of 170 to 440, without readings that the feed had earlier | A feed's proof advanced while its moving meters got `retry` |
| Seed 11, 400 s, TLS | `SLOW_HEAL`: meters that reported promptly were held for 20 s after a site's restart | Their clocks ran 1% slow. The usual offset followed too slowly, so after the backlog they were not "back" |

The slow clocks were an accident: those meters count ticks, and a tick takes slightly over 100 ms. They stay.

## Faults of the checker

| False alarm | Correction |
|---|---|
| A marker sent exactly 2^31 Wh, a no-data code | Markers set a bit above their digits |
| A retired feed's meters were expected to be live for 5 s | They are silent at once |
| A reset counter passed its old value, so a reading of the year 2000 was saved and held | Such a reading need not be current |
| Excusing only a stopped feed's own views left the voltage rule, and a plain gateway's retries, without any allowance | Both have one |
| A small feed was blamed for another feed's loss | That case has the usual limit of 2 s |
| A new feed has neither an age nor an estimate | It may make a view `degraded` |

A unit test showed the opposite fault: a permanently held meter used up no exemption, so it hid one frozen live meter.
