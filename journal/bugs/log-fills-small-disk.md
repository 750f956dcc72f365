# The log filled a small disk

**Found by** the developers of 0.3.0, models, as the [limit of an earlier fix](known-24-overload.md).

**Symptom.** One node with a 256 MiB file system and 100,000 meters was offered 2M readings/s. It stopped within 30 s with "No space left on device", and had 15 log segments.

**Cause.** The log kept 8 to 16 segments of 16 MiB or more, and at least 8 released ones for reuse, whatever the free space was.

**Fix.** The segment pool measures the free space in each of its jobs. Below 16 segments plus the snapshots, it keeps no released segment, and requests snapshots after 2 segments.
From 4 segments on, while a snapshot is in progress, the node is *reclaiming*. An owner answers `retry` while it or another voter is. With the fix, the same run kept 110 MiB free and was correct (one run each).

Two designs were rejected by reading. A follower that stops appending also blocks the expiry that would free its disk. A refusal that depends only on the free space
lets one disk that other files have filled block its partitions for ever. Reclaiming ends by itself, and after 10 s on a stalled disk.

**Cost.** A nearly full disk writes more snapshots, and can slow the ingest of its partitions. `history.status` has one more byte.

**Limits.** A disk without room for the snapshots and a few segments still stops its node. An owner hears of another voter within about a second.

**Test.** `SmallDiskTest`, whose case with three small disks fails without the shorter log. Another fails without the refusal.
