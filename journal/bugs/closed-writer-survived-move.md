# A writer that closed during its meter's move left a lost feed

A tester found it with `views/closed_writer_survives_move.py`: of 60 unnamed writers that closed during a move, some remained as lost feeds, and their views stayed degraded.

**Cause.** A writer retires its feed in the partitions that it knows. The state that the origin had already exported still named the feed, and the destination was never asked.

**Fix.** `FeedCloser` follows `FEED_MOVES`, and asks both ends for as long as they report the move.

**Test.** `CutOverTest.anUnnamedWriterThatClosesAfterItsMetersExportLeavesNoFeed`. The script passed three of three runs, and had failed its one run before the fix.

**Cost.** Closing a client whose meters are moving can take its whole timeout of 2 s.

**A process that exits before the activation** still left a lost feed, because the destination had no feed to close yet. A partition that expects arrivals now logs the closure, and its next edit imports those sources without the feed.
The same test covers that. A writer that cannot reach the destination within its 2 s leaves a lost feed there, as at any unreachable partition.
