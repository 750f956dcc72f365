# An expired lost segment hid the later readings of other meters

**Found by** a model that tested 0.3.0. A lost segment had readings of four meters with wrong clocks. After it had expired, another meter restarted its counter: 20 of 20 readings got `saved`,
none was counted or shown, and its transformer was listed as an outage in a healthy cluster.

**Cause.** A descriptor has at most four ranges of timestamps, so one of them reached from the segment's time to the fastest clock. A look-up limited that range by the segment's saved time, but the
descriptor that replaced it at its expiry had no saved time.

**Fix.** That descriptor keeps the latest saved time. `VerdictRules.followsDeletedEvents` also overrules every range for a reading that is later than all deleted ones
([the rules](../current-readings-never-expire.md)), which covers the descriptors that 0.3.0 has stored, a lost file of ranges, and the ranges that a move imports.

**Tests.** `DeletedHistoryTest.aLostSegmentWithWrongClocksHidesNoLaterReading` and `aLostFileOfDeletedRangesHidesNoLaterReading`. **Cost.** None.
