# A move made the loss of a segment permanent

**Found by** a model that tested 0.3.0. A restore was interrupted before its upload, a split moved 20 meters, and the restore was repeated. It succeeded and the cluster was healthy, but those meters listed 0 of 20 readings.

**Cause.** An import turned the origin's lost segments into lost ranges, and ended. A file that returned was listed in the origin only, where the series had no source.

**Fix.** A step returns what it could not read as a *lost range*, which stays among the pending imports and moves on with the meter. Look-ups, listings and `cluster status` treat it like a lost segment. The destination polls a digest of the origin's lost segments,
and imports the range again when that changes: it then gets the rows, or the ranges of their expiry. Nothing is materialized, so no trace remains after the files return. If the loss was acknowledged, the rows that were stored again meanwhile are filtered out.

Leaving the range simply pending was rejected: the meter's listing would have failed for as long as the loss lasted, and the older segments would have waited behind it. A list of the lost ids in each range was rejected for its size, since each moved state carries its ranges.

The first fix covered only segments of rows. The `retention` workload, and the `moves` workload in 6 of 60 seeds, showed that a lost segment of deleted ranges needs the same.

**Test.** `MoveWithLostSegmentsTest`, and those workloads.

**Cost.** One request a second from each destination to an origin with lost segments. A range has three more fields while it is lost.
