# The first page of events hid a lost segment

**Found** by a model that tested 0.3.0. 3 of a meter's 11 events were missing, and no page had `gap`.

**Cause.** One flag stood for expired and for lost events, and a request without a cursor ignored it.

**Fix.** A lost segment is always a `gap`. Expired events are one only after a cursor.

**Cost.** None.

**Test.** `IncompletePageTest.aFirstPageReportsALostSegment`.
