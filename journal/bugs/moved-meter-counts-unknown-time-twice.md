# A moved meter's unknown time counted twice

**Found** by a model that tested 0.3.0. `unknown_meter_minutes` was 8.4 instead of 5.1.

**Cause.** The new transformer's `feed_lost` was dated at the feed's loss, from which the former transformer had counted.

**Fix.** A source's recorded loss starts again when it changes its parent.

**Cost.** None.

**Test.** `MovedOutageTest.theUnknownTimeOfAMovedMeterCountsOnce`.
