# A second last gasp split an outage

**Found** once by a tester, a model: a last gasp was repeated as backfill during its meter's move, and the log had two outages.

**Cause.** Only the meter's own feed confirms a last gasp that is not current. Any other one made the meter held, and a held meter that has reported within its silence timeout is not dark. A moving meter has a feed of its own, and backfill without a feed had the same effect.

**Fix.** A known zero that follows an undisputed one keeps the meter stopped, as it already did for slow meters.

**Test.** `CapturedTransitionTest.aSecondLastGaspAsBackfillSplitsNoOutage`, without a feed and with another one.
