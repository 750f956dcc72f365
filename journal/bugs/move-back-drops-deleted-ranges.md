# A meter that returned to a partition lost its deleted ranges

**Found by** two models that tested 0.3.0. After a move from A to B and back, 50 of 50 resends of expired readings were saved and counted again. No fault was needed.

**Cause.** A returning meter gets its former handle and a new series. An expiry dropped the deleted ranges of every series whose handle had been used again, as is right after a removal.
But the returned meter still imported from that series, or named it at its next move.

**Fix.** `ReadingHistory.shareObsoleteSeries` decides when nothing can refer to a series: its successor is in this partition, has no pending import, and its arrival has left the `SealLog`.
Keeping all ranges for ever was rejected, since each return would add up to 16 rows per meter, which every expiry rewrites.

**Test.** `RepeatedMoveTest.aMeterThatReturnsKeepsItsDeletedRanges` and `aMeterThatReturnsAndMovesOnKeepsItsDeletedRanges`.

**Cost.** Each expiry scans the partition's reused handles and pending imports once.
