# Alternating request intervals hid a current series (holds-3)

**Found** by the holds tester, a model. After a clock's step back, 14 of 14 readings got 200 and none was shown, if the gateway posted at 2/3 of the meter's period.

**Cause.** Requests with a reading were alternately one and two posting intervals apart. `PaceCounter` restarted at each short interval.

**Fix.** Two intervals also count if their errors have opposite signs, differ by less than a reporting interval, and sum to within the tolerance. A used counter does not get this rule.

**Cost.** A stored pace has two more numbers. Late readings that happen to arrive in this pattern are rejected, like those at an even pace.

**Test.** `EventIdentityTest.rejectsACurrentSeriesWhoseRequestIntervalsAlternate` failed before the fix. The script is `views/holds_3_alternating_intervals_hide_series.py`.
