# A writer that closed during its meter's move left a lost feed

A tester found it with `views/closed_writer_survives_move.py`: of 60 unnamed writers that closed during a move, some remained as lost feeds, and their views stayed degraded.

**Cause.** A writer retires its feed in the partitions that it knows. The state that the origin had already exported still named the feed, and the destination was never asked.

**Fix.** `FeedCloser` follows `FEED_MOVES`, and asks both ends for as long as they report the move.

**Test.** `CutOverTest.anUnnamedWriterThatClosesAfterItsMetersExportLeavesNoFeed`. The script passed three of three runs, and had failed its one run before the fix.

**Cost.** Closing a client whose meters are moving can take its whole timeout of 2 s. A process that exits then, before the destination has activated, still leaves a lost feed.
