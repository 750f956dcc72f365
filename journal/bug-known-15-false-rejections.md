# known-15, known-16, known-17: rejections that were not true, or not necessary

Found by the ground-truth simulation, whose oracle then excused them; a model's review of those exemptions listed them.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| 17 | A counted reading got `sequence_conflict`, and counted twice when resent under a new generation | After a reset, an undecidable resend was a conflict. An abandoned attempt could also be saved after a later one was rejected, because conflicts depend on the time | A conflict needs proof that the reading is not saved; otherwise it is a duplicate by its digest, or `expired`. Rejected attempts are remembered for 10 minutes |
| 15 | With over 8,192 sub-second sources, a late reading without a sequence got `expired` | Their steps were dropped for speed | They are kept, within the partition's budget |
| 16 | A rolled-back reading from before a step of the clock could never be restored | Backfill was judged like a current reading | It is saved as backfill |

**Indistinguishable histories, still open.**

- A reading inside a usual step that is over 16 steps old is a first attempt or a resend. Its digest proves a resend; nothing bounded proves a first attempt. It gets `expired`.
- An undeclared reading whose delay equals its clock's lead is also the first one of a corrected clock. It gets `sequence_conflict`, which is true, and is saved as backfill.

**Cost.** A sub-second source without sequences took 462 B of snapshot after 200 readings, where the test allowed 16 B of growth. The main job reports every 2 s and is not affected;
`bench capacity --sequences timestamp` is, and was not measured.

**Tests.** `ResendTest.reportsNoResendOfASavedEventAsAConflictAfterAReset`, `EventIdentityTest.doesNotSaveADelayedAttemptOfARejectedReading`,
`FleetStateTest.manyIrregularFastSourcesKeepTheGapOfOneReading`. Expected failures: `EventIdentityTest.savesALateReadingThatLeftNoGap`, `savesAReadingWhoseDelayEqualsTheLeadOfItsClock`.
