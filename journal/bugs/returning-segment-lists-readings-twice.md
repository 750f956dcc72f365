# Readings were listed twice after a lost segment had returned

**Found by** a model that tested 0.3.0. After an interrupted restore, a resend and the repeated restore, `/v1/readings` listed 40 readings instead of 20.

**Cause.** A resend in a lost range was stored with a new saved time. Reads and merges drop only rows that are equal in every column.

**Fix.** Resends now wait until the loss is acknowledged. If a segment returns after that, `ResendFilter` lists it without the readings that are stored elsewhere. The owner stores no further
resend once it has the file, and an empty log entry orders the earlier ones before the comparison. Dropping the copies in each read was the alternative; every page and every move would have needed look-ups.

The first fix filtered only a segment whose own loss was acknowledged, and only against later segments. The `retention` workload then listed a reading twice in 3 of 100 seeds, all with moves and several losses:
the resend itself can be lost or pending when its original returns. A source that has stored a resend now carries a flag, and every segment that returns or is imported for it is filtered, one at a time.

**Test.** `DeletedHistoryTest.aReturningSegmentListsNoReadingTwice` and `aResendThatReturnsAfterItsOriginalIsListedOnce`.

**Cost.** One rewrite of a segment that returns after its acknowledgement, or is imported for such a source. A resent reading keeps its later saved time. Copies that 0.3.0 has stored twice stay until they expire.
