# A counter reset directly after a late reading was hidden (seed 504387)

Found by the ground-truth simulation. Sequences 2 and 3 were saved. One request had the late 1, and then the current 0 of a reset counter. Both were acknowledged, and 0 was not shown.

**Cause.** A reading that directly follows a late one may have a later timestamp than the shown one, for the backlog of a corrected clock ([identity-2](identity-2-backlog-after-clock-correction.md)).

**Fix.** That exemption no longer covers a sequence below the first saved one whose timestamp lies between the shown one and the meter's present time.

**Cost.** An undeclared, descending backlog from before a meter's first saved reading and a small clock correction can get `sequence_conflict`. It is saved as backfill.

**Left.** A reset that reaches a gap still passes as a backlog: `ResetIntoGapTest`. Extending the fix to gaps rejected it, but also the valid backlogs of identity-2, in three test cases.

**Test.** `EventIdentityTest.rejectsAResetCounterThatFollowsALateReadingInItsRequest`.
