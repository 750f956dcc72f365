# A frozen spike masked the need for a delayed value (seed 902)

**Found** by the ground-truth simulation, as `FROZEN_HOLD`.

**Cause.** While the spike counted, the hold did not need a meter that may be delayed. Without the spike, its samples were checked against that meter's later, lower value.

**Fix.** Each sample keeps the weight that the old values had in the scans around it.

**Change of owner.** A developer, a model, found that the first fix did not log those weights, so a new owner still sent the command. They are now logged with the hold.
A sample with old values is not logged as confirmed, and a hold that needs them is not logged at all.

**Cost.** A meter that may be delayed and then turns held counts twice, so it can restart a hold once. A logged hold has up to nine more numbers.

**Test.** `OldValueRuleTest.aFrozenSpikeAndAnEarlierDelayedValueDoNotPassAHoldTogether` failed before the fix, and the first two tests of `InheritedHoldTest` before the second.
