# Commands from proven values

**Problem.** With `hold_ms: 0` and no fault, 0.2.0 shed load on readings that were ten minutes old (ground-truth seed 631952, and two scripts on
real processes). A scan returned the weight of the delayed sources, and the rule compared it with the margin of a row from another instant. A
delayed value that fell, or a held one that turned live, between the two passed the comparison.

| Option | Verdict |
|---|---|
| Scan again after each change of the held sources | Fixes the seed. Falling values still caused a shed, without any held source |
| Unproven sums in every view's row | The limit is each rule's own, and every reading would pay for it. Not built |
| **Each partition returns its part of the field, without the unproven values that favor the command** | Chosen. The row only starts and ends a hold |

A walk takes several loop tasks, and readings are applied between them. Each source's term is therefore kept with its version, and the last task
computes the changed terms again and adds all. That task compares one version per source, so it grows with the view's part in the partition; its time
was not measured. Repeating whole changed transformers was rejected by arithmetic: at one reading per 2 s, most change during a walk.

A field that an upper view computes itself has no parts. There the row from between two scans stands in, and one unproven source blocks the rule. A
source that turns unproven and back between those scans is missed. In the grid this concerns only the two `stale_` fields above transformers.

`value` in a command stays the row's, because `version` names it and no version may have two values. `proven_value` is the less favorable of the two.

"Proven" no longer excuses a clock that is evidently wrong, because a clock that is ahead, stopped or counts from its boot hid delays. Such a rule
is now blocked, so idle rules count their unproven sources every 2 s, and `cluster status` names them.

## An unproven spike between two scans

Ground-truth seed 9114458 shed on two frozen spikes. A third meter, with a wrong clock, spiked for 1.1 s while a partition changed its owner.
The hold's samples had that margin, and it covered the frozen values. Where either of two consecutive scans finds old values, any margin between them
above both proven values now counts as old. That makes the seed pass; that no scan saw the spike was inferred from the times.

## What was not replaced

The hope was to delete the inference of frozen time in `Hold`, `HeldDeltas` and `SubtractedSources` too. Two designs were reasoned through, and not built.

| Design | Why not |
|---|---|
| Only the partitions' records of confirmed sums | A failover loses the last reporting period, which nothing has confirmed. Counting it as a pause fails the oracle's `FROZEN_HOLD`, and restarting delays every command that meets a failover |
| One sample of the hold per scan | It needs ten scans per second for the whole hold, and misses a shorter dip that a frozen value hides |

Both lack a source's previous value after a failover. The store of readings has it, so that is the next design to model. Until then the
package is larger than before, and two late commands of `HoldRestartTest` and `RuleFaultTest` remain.
