# Backfill after a reboot left a last gasp a known zero

**Found** in the code by the readings tester, a model. In the simulator, a rule sent `restore` on 0 W after the meters had reported 200 W each.

**Cause.** Backfill with a higher sequence and an earlier timestamp is not shown, because it can be from before a reset of the counter. It can also be from after a
reboot that set the clock back. It only deferred the command for one silence timeout.

**Fix.** The two histories send the same requests, so the meter is held until its next current reading.

**Cost.** Backfill from before a reset of the counter makes a meter without supply count toward `max_held_percent`.

**Test.** `OldValueRuleTest.backfillWithAHigherSequenceAndAnEarlierTimestampEndsAKnownZero` failed before the fix.
