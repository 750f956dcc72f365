# A late delivery shortened `min_shed_ms`

**Found** by a model that tested 0.3.0. With a receiver that confirmed 8 s late, the restore came 9.8 s after the delivery, against `min_shed_ms: 15000`.

**Cause.** The minimum was checked only at the start of the restore's hold, and the delivery moved it afterwards.

**Fix.** The gate checks it at the decision, and refuses a restore while the shed is being delivered. An edit that ends the delivery also starts the minimum.

**Cost.** None.

**Test.** `CommandGateTest.theMinimumShedTimeCountsFromALateDelivery`.
