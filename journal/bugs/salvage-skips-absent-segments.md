# A salvage counted segments that no node had as duplicates

Found by a model that tested 0.3.0. After a takeover from a standby that lacked segments, the salvage of the former node reported 400 duplicates and exited with 0. The cluster listed no reading.

**Cause.** The salvage skipped every segment that the owner listed and had not yet marked as lost. A deposed history was then deleted.

**Fix.** `SegmentSalvage` asks each replica for its files, and skips only what a majority has. It uploads the others from the salvaged files, also events, samples and deleted ranges.
Sending their readings alone was no fix, since each look-up waits for the missing segment. The readings of a lost segment are still sent after its upload, for meters that have moved.

The first version trusted each node's inventory, and passed its test with restarted holders. The tester's script deletes the files under a running node, and still failed.
Each node now checks the files' lengths on its disk.

**Cost.** One request per replica for each history. The files' checksums are left to the periodic check, since a history can have hundreds of gigabytes.

**Test.** `SalvageTest.aDirectoryBringsTheSegmentsThatTheStandbyLacked`.
