# record-7: a delayed last gasp blocked a rule

Found by the record tester, a model. Three of four meters lost their supply while their gateway was cut off for 8 s. Their last gasps stayed held, and a justified `shed` never came.

**Cause.** A delayed reading is held until the next current one, which a meter without supply never sends.

**Fix.** A delayed last gasp from the meter's own feed is a known zero while that feed is confirmed. The same holds for that feed's
backfill. Either confirms a hold only after one silence timeout, in which a meter with supply reports. One from another writer stays held.

**Cost.** A feed that confirms while it still has a backlog can make a meter a known zero until its next reading arrives.

**Test.** `OldValueRuleTest.aBackfilledLastGaspCausesACommandAfterTheSilenceTimeout` and
`HeldSourceTest.delayedLastGaspIsKnownZeroOnlyFromTheMetersOwnFeed`. `recovery/record_7_delayed_last_gasp.py` passes.
