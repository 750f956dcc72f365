# Backfill just after a clock's step back is not shown (seeds-L, partly fixed)

Found by the simulator (ground-truth seed 309384, on d3f76aa8, `HIDDEN_READING`). A meter's clock stepped back by 16 s while its gateway was stopped for 1.3 s.
The gateway sent that reading as backfill. It was saved, but the views kept the reading before it.

**Cause.** The [fix of seeds-E](seeds-E-older-reading-shown.md): backfill with an earlier timestamp replaces a current reading only if the meter has been silent since.

**Fix.** The next sequence is also shown if its timestamp is within the latest range of readings. A reading from before a counter reset would precede that range.

**Still open.** After a step beyond the range's first reading, as in that seed, a reading from before an unseen reset has the same sequence and timestamp, and showing that one hides
current readings. The meter's next current reading ends the error. The oracle is unchanged, so the seed still fails.

**Tests.** `EventIdentityTest.showsTheNextSequenceAsBackfillAfterTheClockSteppedBack`. `showsBackfillAfterAStepBackBeyondTheFirstReading` is the expected failure, and
`doesNotShowBackfillWithTheNextSequenceFromBeforeAnUnseenReset` is the other history.
`IndistinguishableHistoriesTest.countsBackfillAfterAStepBackOrFromBeforeAReset` runs both with equal requests.
