# A move invented a start time (views-6)

**Found** by the views tester, a model. A meter with only backfill got the creation time of its former partition as `since_unix_ms`.

**Cause.** The activity time 0, which means none, was exported as an age.

**Fix.** A moving state has a flag for it.

**Cost.** One bit of the stored state.

**Test.** `QueryTest.aMoveGivesNoStartTimeToMetersWithOnlyBackfill` failed before the fix. The script passes on real processes.
