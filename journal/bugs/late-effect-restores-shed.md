# A shed that took effect late restored itself

**Found** by a model that tested 0.3.0, as a documented limit. The receiver confirmed a shed, and lowered the load after `shed_effect_ms`. The rule restored at a constant demand.

**Cause.** The rule settled the reductions at a fixed time, although nothing had fallen yet. It then took the shed's fall for one of the demand.

**Fix.** The two histories send the same readings, and waiting is safe in both: a shed that has taken nothing disconnects nobody while it stands. So `shed_effect_ms` starts again with each scan in which the sum
is still past the shed threshold, and has fallen by less than the distance between the thresholds (`ScanResult.lacksShedEffect`).

| Option | Verdict |
|---|---|
| Count every fall as the shed's | No value would ever restore. `shed_effect_ms` of a day already selects that |
| Wait while the overload lasts, whatever has fallen | Also prolongs a large shed that was merely too small, and that one disconnects customers |
| Wait while the sum of the meters' falls is small | Varying loads exceed any such limit without a shed |
| Settle at the first scan that shows a fall | The meters report in turn, so it would record a part |

Only the fix was built.

The first version estimated the sum at the shed from the baseline's sample. A model that tested it found errors of up to 16% with 10,000 meters of which a quarter export, which counted as an effect.
The baseline now stores the exact sum (`ShedBaselineTest.aSampleKeepsTheExactTotalWeight`).

**Cost.** After a shed without a visible effect, a sudden fall of the demand restores only after `restore_after_ms`. A gradual one must exceed the restore threshold by what fell until the effect's end.
A receiver that changes no load needs `shed_effect_ms: 0`. `RepeatedShedTest.aSupersededRestoreEndsAManualShedIfItIsConfirmed` had such a receiver, which now takes 300 W.

**Left.** A second stage that follows a visible effect by more than `shed_effect_ms`, and a late effect on a field that is no sum, such as a voltage. Only the first option excludes those, because each has a twin that must restore:

| The watched values | A late receiver | The twin |
|---|---|---|
| 8,000 W, 7,600 W within `shed_effect_ms`, and later 200 W | A second stage took 7,400 W | The demand fell, as in `aFallAfterTheEffectOfAShedRestores` |
| 190 V until after `shed_effect_ms`, and later 230 V | The shed raised it | The shed was too small, and the cause of the sag ended |

A receiver confirms a command once, and reports no stage. Waiting while a voltage shows no effect, as a sum does, would end nearly every restore on a voltage by its value: one that has shown an effect already awaits its restore.
So `shed_effect_ms`, the user's statement of the receiver's longest delay, is the only evidence that separates them.

**Test.** `OwnRestoreTest.aLateEffectDoesNotJustifyTheRestore`. `aLateSecondStageDoesNotJustifyTheRestore` and `aLateEffectOnAVoltageDoesNotJustifyTheRestore` are expected failures.
