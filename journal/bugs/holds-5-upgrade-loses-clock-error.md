# An upgrade has no proven clock errors (holds-5)

**Found** by the holds tester, a model. A clock stepped back under format version 2, or a meter with a stopped clock sent its last gasp. After the upgrade, rules that need
those meters were blocked with `clock_lag`.

**Cause.** That format stores a clock's baseline, but not why it rose.

**Open.** A clock that stepped back by 10 minutes, and a correct one whose readings are 10 minutes late, leave the same snapshot and then send the same readings.
Taking every stored offset as proven would send commands on delayed readings, so the rule sends none. The operator corrects the clock, or raises `max_clock_lag_ms`.

**Test.** `ProvenClockErrorTest.aStepBackBeforeAnUpgradeIsNoPossibleDelay` is the expected failure.
