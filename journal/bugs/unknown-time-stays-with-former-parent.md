# A moved meter's unknown time stays with its former transformer

**Open.** Found by a model that tested 0.3.0, by reading the code. A report with `view` counts a moved meter's interruptions at its present parent, but its `unknown_meter_minutes` at the former one. The whole grid's sum is right.

**Cause.** `feed_lost` has only a transformer's number of unreachable meters, and `recording_gap` a partition's.

**Considered.** An event per meter for each lost feed would multiply the log by the meters of a transformer. Nothing was built.

**Test.** `MovedOutageTest.theUnknownTimeOfAMovedMeterFollowsIt`, an expected failure.
