# A moved meter's unknown time stays with its former transformer (open)

**Found** by the developers, models, when they made [events follow a moved meter](../captured-transitions.md#attribution).

**How it shows.** A report with `view` has too many or too few `unknown_meter_minutes`. The report without `view` is right. So are the indices, because each interruption has its own `unknown_ms`, which follows its meter.

**Cause.** `feed_lost` and `feed_restored` say how many of a transformer's meters were unreachable, but not which. A `recording_gap` says that of a partition.

**Options.** None was built; the sizes are calculated.

| Option | Problem |
|---|---|
| An event for each meter and loss | 2M rows for one loss of a large feed, and overloaded feeds are lost every few seconds |
| The meters' keys in each transformer's event | 16 MB of log entries for that loss |
| Each meter's losses in its state, which moves with it | The state has no bound |
| Each meter's total | It is wrong for a report whose range has only some of the losses |
| The keys only if some of the transformer's meters are reachable, and the times of each moved meter's stays | Exact for feeds. It changes the transitions, the rows, the exported states and the scope, and leaves the gaps. This is the one to try |

**Test.** `MovedOutageTest.theUnknownTimeOfAMovedMeterFollowsIt`, an expected failure.
