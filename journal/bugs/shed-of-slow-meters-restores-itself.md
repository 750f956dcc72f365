# A shed of slow meters restored itself

**Found** by a model that tested 0.3.0. Meters reported every 60 s. Their first readings after the shed caused its restore, at a constant demand.

**Cause.** The reductions were recorded once, 6 s after the shed's effect, when a slow meter still showed its reading from before. A meter that was held then could also fall below 0 W unnoticed. The end of the delivery was taken from the last evaluation before it, which with thousands of states was seconds too early.

**Fix.** Each source is settled by its own first proven reading that was measured after the effect. A voltage counts as unaffected only once every live source has such a reading. The delivery ends at the first evaluation after it.

**Cost.** Up to one small log entry per shed view and silence timeout, until all of its meters have reported.

**Test.** `OwnRestoreTest.theFirstReadingOfASlowMeterShowsTheEffectOfTheShed` and `aSlowMetersOldVoltageDoesNotShowThatTheShedHadNoEffect`.
