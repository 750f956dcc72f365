# A segment that returned after an upgrade listed resends twice

**Found by** a model that tested [the filter of returning segments](returning-segment-lists-readings-twice.md). 0.3.0 had stored ten resends beside a lost segment. After the upgrade and the file's return, they were listed twice.

**Cause.** The filter was skipped unless the loss was acknowledged or a resend was recorded. A snapshot of format 4 records none.

**Fix.** Every returning segment of readings is filtered.

**Test.** `DeletedHistoryTest.aReturningSegmentIsFilteredWithoutARecordOfResends`.

**Cost.** Each returning segment is compared with those that overlap it before it is listed.
