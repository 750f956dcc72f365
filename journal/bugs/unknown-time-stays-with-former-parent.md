# A moved meter's unknown time stays with its former transformer

**Open.** Found by a model that tested 0.3.0, by reading the code. A report with `view` counts a moved meter's interruptions at its present parent, but its `unknown_meter_minutes` at the former one. The whole grid's sum is right.

**Cause.** `feed_lost` has only a transformer's number of unreachable meters, and `recording_gap` a partition's.

**Considered.** None of these was built.

| Option | Against it |
|---|---|
| An event per meter for each lost feed | It multiplies the log by the meters of a transformer |
| The meters' keys in each `feed_lost` | 400 bytes for 50 meters, in the entries that an overloaded cluster writes most. It does not cover `recording_gap` |
| At a move, log the meter's past losses for its new parent | A meter keeps only its last loss, so the test would pass and a report of a month would still be wrong |
| Keys only where a part of the meters is unreachable, and dates in each meter's former parents and partitions | Exact, but each report's scope must carry those dates to every partition. This is the one to build |

**Test.** `MovedOutageTest.theUnknownTimeOfAMovedMeterFollowsIt`, an expected failure.
