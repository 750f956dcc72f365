# A follower with a stalled disk buffered the log without a limit

Found by the storage tester, a model. The follower grew by 801 MiB in 75 s, wrote that into one segment, and could never start again.

**Cause.** The leader measured the window only over entries in memory, so each trim reopened it. Nothing bounded the open batch, or a segment that waited for its successor.

**Fix.** Trimmed entries that are unacknowledged keep the window closed. A follower also appends nothing above an open batch of 32 MiB, or a segment of 48 MiB without a spare.
The second counts as a stalled disk, so a leader transfers its groups. A file that exceeds the heap gives an error with its name and the remedy.

**Cost.** None measured. A follower needs a snapshot after a long stall.

**Tests.** `StalledDiskTest.followerBuffersOneWindowOfEntries`, `WriteAheadLogTest.isFullWhileAStalledSyncHoldsTooManyBytes`.
`storage/stalled_disk_unbounded_memory.py` passes.
