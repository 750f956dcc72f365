# A lost segment that the former node had merged blocked its whole salvage

Found by a model that tested this release's fixes; 0.3.0 did not have it. A standby lacked old segments, and the disconnected site merged them before it was taken over.
The salvage of its intact directory timed out with 0 saved, although 576,000 readings needed no lost segment.

**Cause.** A salvage uploads only a file with the listed id, and the merge had replaced it. Its rows were sent as readings, which get `retry` during an unacknowledged loss. The first such chunk ended the pass.

**Fix.** A segment's bytes depend only on its set of rows. `SegmentRebuilder` selects the merged file's rows in the lost segment's saved times, encodes them, and uploads the result if it has the listed checksum.
That was first rejected, since the rows do not say which input they came from; the checksum makes the selection safe.

For a segment that stays lost, the owner's reply says whether it has an unacknowledged loss. A request that then makes no progress is skipped, and the pass continues. The report counts those readings and names the remedy,
the command exits with 1, and the history is kept even with `--release-incomplete`.

**Limit.** No segment is rebuilt whose saved times overlap those of another input of the merge, as after a seal within one millisecond or a meter's move. Its range takes `acknowledge-loss` and a second salvage.
The salvage does not acknowledge by itself, since another replica or a backup may have the file.

**Cost.** One read of the merged file for each missing segment, and up to two rebuilt files in memory. The log is replayed before the uploads.

**Tests.** `SalvageTest.aDirectoryRestoresTheLostSegmentsThatItHasMerged` and `aLostSegmentThatCannotBeRebuiltBlocksOnlyItsOwnReadings`.
