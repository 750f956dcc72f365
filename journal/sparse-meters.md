# Slow and energy-only meters, and order after a restart

Twelve bugs of 0.3.0 concerned what a meter shows and whether it is dark. Most had one of two causes: a state that only 2-second meters reach in time, or a partial event that skipped a step of the ordinary path.
The options below were weighed by reasoning and by the existing tests; none was measured.

## How far a timely reading is protected

| Option | Result |
|---|---|
| No earlier timestamp ever replaces a timely, live reading | Every small correction of a numbered meter's clock would hide readings in a fresh view, a last gasp included: for 6 s, or a whole interval of a slow meter |
| For 60 s after a recorded restart | Too short for a slow meter, whose queued readings can come with its next report |
| **For events dated up to 60 s after a recorded restart** | Chosen. Those are the events whose keys the restart makes meaningless, whenever they arrive |

A timestamp that is over 30 days earlier is exempt. Otherwise a meter that loses its clock in each reboot would show its last gasp for one more interval after every outage but the first.

Without a recorded restart, a higher sequence or a reused key with an earlier timestamp still replaces a timely reading. A clock that has stepped back sends the same requests as a late reading from before an unseen reset.
The value is held unless its timestamp is timely too, and a last gasp among such readings is no known zero.

## Why a held last gasp is held

The grid reads "held, reporting and reachable" as "later readings may follow". The first fix made an undisputed known zero silent, as a 2-second meter already is at its adoption.
That raised `silent_meter_count` before the meter's timeout. The status `STOPPED` ends only `isReporting`, so neither that count nor the grid changes.

## Entries of 0.3.0

Replicas replay their logs from different snapshots, so the new rules must not apply to old entries. Events, adoptions, retirements and imports would each have needed a new entry type.
Instead, an owner's first tick logs the record `SOURCE_RULES`, and `StatusSweep.hasFormat5Rules` selects the rules from there on.

## The remaining uses of the cluster's timeout

| Use | Verdict |
|---|---|
| `Display.applyOrderedEvent` | A partition with report intervals does not use it |
| `VerdictRules.fillsGap` | Each interval of a slow meter is a gap, so a clock that stepped back into its history never began a probation. `Display` now starts one for any unnumbered slow source |
| `FeedInstances` | The timeout is the feed's, not a source's |
| `MeterType.MAX_VALUE_AGE_MS` | A voltage that a slow meter's newest reading omits is an interval old, and is rightly not current |

## A wrong guess

The first test of moves passed without the fix, because a move between idle simulated sites ends before its transit feed expires.
