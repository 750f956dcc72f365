# A no-data code kept a shed for ever, and blocked rules on the voltage

**Found** by a model that read [the fix for wrong sheds](no-data-code-causes-shed.md).

| Trigger | Cause | Fix |
|---|---|---|
| A meter of a shed view sends 65,535 W or 65,535 mV | The code counted as a value that still needs the shed, so the rule neither restored nor awaited its restore, and no alert fired | A scan also computes the field without such meters, and that value decides whether the rule awaits its restore |
| The meter with the low voltage sends 65,535 W | A code in a field that is not carried counted for every rule | It counts only if the meter's contribution changes with that field, or the field is derived |

The code still opposes a restore by the condition. If it was a real load, the timer restores the view after `restore_after_ms`, as it does for silent meters.

**Tests.** `NoDataCodeRuleTest.aCodeLeavesTheRestoreToTheTimer` and `aPowerCodeDoesNotBlockARuleOnTheVoltage`.
