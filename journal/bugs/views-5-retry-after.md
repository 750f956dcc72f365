# Retry-After was forgotten at a topology change (views-5)

**Found** by the views tester, a model. A webhook that had asked for 60 s got the command again at an unrelated `topology apply`.

**Cause.** An activation replaces the rule evaluator, and the new dispatcher started without the deliveries of the old one.

**Fix.** It takes them over, attempts in flight included.

**Cost.** None.

**Test.** `CommandDeliveryTest.retryAfterOutlastsATopologyChange` failed before the fix. The script passes on real processes.
