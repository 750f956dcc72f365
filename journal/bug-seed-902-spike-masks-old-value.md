# A frozen spike masked the need for a delayed value (seed 902)

**Found** by the ground-truth simulation, as `FROZEN_HOLD`.

**Cause.** While the spike counted, the hold did not need a meter that may be delayed. Without the spike, its samples were checked against that meter's later, lower value.

**Fix.** Each sample keeps the weight that the old values had in the scans around it.

**Cost.** A meter that may be delayed and then turns held counts twice, so it can restart a hold once. A new owner has only the weight of its own first scan.

**Test.** `OldValueRuleTest.aFrozenSpikeAndAnEarlierDelayedValueDoNotPassAHoldTogether` failed before the fix.
