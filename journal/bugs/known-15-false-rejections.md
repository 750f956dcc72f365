# known-15, known-16, known-17: rejections that were not true, or not necessary

Found by the ground-truth simulation, whose oracle then excused them; a model's review of those exemptions listed them.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| 17 | A counted reading got `sequence_conflict`, and counted twice when resent under a new generation | After a reset, an undecidable resend was a conflict. An abandoned attempt could also be saved after a later one was rejected, because conflicts depend on the time | A conflict needs proof that the reading is not saved; otherwise it is a duplicate by its digest, or `expired`. Rejected attempts are remembered for 10 minutes |
| 15 | With over 8,192 sub-second sources, a late reading without a sequence got `expired` | Their steps were dropped for speed | They are kept, within the partition's budget |
| 15 | A late reading that left no gap got `expired` after 16 readings | The digests were not used to prove a first attempt | It is saved if they are complete since the reading before it |
| 15 | A backlog got a conflict in a gap of one reading (`SequencePropertyTest`, seed 140) | The advance of a whole request was taken for the meter's interval, so the gap seemed to have no room | The step from the previous reading limits that interval |
| 16 | A rolled-back reading from before a step of the clock could never be restored | Backfill was judged like a current reading | It is saved as backfill |

**Indistinguishable histories, still open.**

- A reading inside a usual step that is over 16 steps old, and older than its meter's digests, is a first attempt or a resend. It gets `expired`.
- An undeclared reading whose delay equals its clock's lead is also the first one of a corrected clock. It gets `sequence_conflict`, which is true, and is saved as backfill.

`IndistinguishableHistoriesTest.answersExpiredToAFirstAttemptOrAResendThatLeftNoGap` and `rejectsAReadingOfACorrectedClockOrWithTheDelayOfItsLead` run both pairs.
Saving the reading would count it twice in the first pair, and hide a current one in the second.

**Cost.** A sub-second source without sequences took 462 B of snapshot after 200 readings, where the test allowed 16 B of growth. The main job reports every 2 s and is not affected;
`bench capacity --sequences timestamp` is, and was not measured.

**Tests.** `ResendTest.reportsNoResendOfASavedEventAsAConflictAfterAReset`, `EventIdentityTest.doesNotSaveADelayedAttemptOfARejectedReading`,
`FleetStateTest.manyIrregularFastSourcesKeepTheGapOfOneReading`, `EventIdentityTest.savesALateReadingThatLeftNoGap`, `SequencePropertyTest.savesAGapOfOneReadingInABacklogAtItsOriginalPace`.
Expected failures: `EventIdentityTest.savesALateReadingThatLeftNoGapBeforeItsDigests`, `savesAReadingWhoseDelayEqualsTheLeadOfItsClock`.
