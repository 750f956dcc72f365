# operations-2: after the upgrade from 0.1.0, a reset meter's readings were duplicates

Found by the operations tester, a model. A meter restarted with its counter at 1 and its clock in 2010. All 500 new readings got 200 as duplicates.

**Cause.** Release 0.1.0 kept only the highest timestamp, so the converted range has the lower bound 0. One far-future timestamp likewise made the upper bound useless.

**Fix.** `ResendClassifier` accepts a resend into such a range only if its age is plausible for its sequence, and it cannot be a current reading. That needs no
new state, so it also covers data that is already converted. The result is `expired`, not `sequence_conflict`: a meter whose first readings had an unset
clock leaves the same state, so the reading may have been saved.

**Cost.** A resend of a reading that 0.1.0 saved over seven days before its last one is `expired` unless it is backfill. A reset whose clock lands in the plausible
interval is recognized by its pace, from the third reading.

**Tests.** `ResendTest.rejectsAResetOfCounterAndClockAfterAnUpgrade`, `rejectsAResetBelowAFutureTimestampAfterAnUpgrade`. `operations/operations_2_reset_after_upgrade.py` passes.
