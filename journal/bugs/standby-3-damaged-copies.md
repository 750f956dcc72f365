# One damaged file made a holder delete its whole copy (standby-3)

A lead of the copies tester, a model, from the code. The simulator confirmed it: with a different damaged file at each holder of a lost site, both deleted
everything, and no takeover was possible. A holder also replaced its damaged copy with an older one in all partitions.

**Cause.** `StoredCopy.verifyCopy` forgot the copy, and with it the retention of its intact files.

**Fix.** A holder keeps a damaged copy, and reports which files are damaged. It gets those from a peer with the same copy, and writes no others.
`StandbyReport.isSupersededBy` alone decides whether a peer's copy may replace a node's files, whether the node may discard them, and whether it may be removed.
For a takeover and the status, `MergedCopy` selects each partition's newest intact checkpoint that has the same topology. The printed time holds for all of them.

**Limit.** If no node has an intact, consistent checkpoint of some partition, the takeover names the damaged files and needs `--backup`. The files stay.

**Cost.** `remove-node` refuses a holder of a lost site until the takeover, if no other has all of its data. The report has two more fields.

**Tests.** `StandbyMergeTest`. On real processes, `recovery/standby_3_damaged_file_at_each_holder.py`.
