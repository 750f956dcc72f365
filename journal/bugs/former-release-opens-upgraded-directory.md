# Release 0.3.0 started on upgraded data directories

Found by a model that tested an upgrade. The former release started, wrote to the directories, and only stopped its partitions.

**Cause.** Disk format 5 changed the content of entries and snapshots, but no version that 0.3.0 checks at its start.

**Fix.** The file `cluster-map` has version 4, with the same body. A node rewrites an earlier version at its start.

**Test.** `FormatDataChecks.rewritesTheMapFileInAVersionThatEarlierReleasesRefuse`.
