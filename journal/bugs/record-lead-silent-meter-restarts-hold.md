# A silent meter restarted a hold on unreachable meters

**Found** as a lead by the record tester, a model. A rule on `unreachable_meter_count` stayed at `holding` while plain meters turned silent.

**Cause.** Every held source was weighed as unreachable.

**Fix.** A held source is weighed with its actual reachability.

**Cost.** None.

**Test.** `HoldRestartTest.aSilentMeterDoesNotRestartAHoldOnUnreachableMeters` failed before the fix.
