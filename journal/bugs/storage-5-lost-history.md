# One disk from before a rollback erased later readings

Found by the storage tester, a model. After a site was rolled back, a node with a later disk acknowledged the new entries without storing them,
and then served the lost history.

**Cause.** Every index up to the commit index matched without its term. Comparing terms was not enough, because both histories had used the same terms.

**Fix.** An election without a joined majority takes its term from the median clock. If the clock is behind the terms, it jumps at random. A replica whose committed entry
contradicts the leader's discards its log. The leader logs that, and `cluster status` reports the loss.

**Cost.** Terms take 6 bytes after a site's restart. A new entry kind, and group metadata of version 2.

**Limit.** Wrong clocks could let that disk win, which has [its own page](followups-lead-clocks-choose-history.md).

**Tests.** `RollbackTest`. `storage/disk_from_lost_history.py` passes, also with `--intact-disk`.
