# Voters whose disks filled together evicted the same segment

Seen once by a model that tested 0.3.0: the oldest segment was lost instead of expired, so its gaps could no longer be filled.

**Cause.** Near a full disk each voter evicted its oldest file at once. At a configured limit it did so after 30 s without an expiry, as when the partition had no quorum.

**Fix.** A voter evicts a file only while another voter has pinned its copy. See [disk-quotas.md](../disk-quotas.md), which has the cost.

**Tests.** `DiskLimitTest.disksThatFillAtOnceExpireTheOldestSegmentsAndLoseNone` and `votersThatCannotExpireEvictNoLastCopy`.
