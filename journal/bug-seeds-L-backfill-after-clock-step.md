# Backfill just after a clock's step back is not shown (seeds-L, open)

Found by the simulator (ground-truth seed 309384, on d3f76aa8, `HIDDEN_READING`). A meter's clock stepped back by 16 s while its gateway was stopped for 1.3 s.
The gateway sent that reading as backfill. It was saved, but the views kept the reading before it.

**Cause.** The [fix of seeds-E](bug-seeds-E-older-reading-shown.md): backfill with an earlier timestamp replaces a current reading only if the meter has been silent since.

**Not fixed, and no fix was tried.** A reading from before an unseen counter reset can have the same sequence and timestamp, and showing that one hides
current readings. Here the meter's next current reading ends the error. The oracle is unchanged, so such a seed still fails.

**Test.** `EventIdentityTest.showsTheNextSequenceAsBackfillAfterTheClockSteppedBack` is the expected failure.
