# Two running replicas of five ignored their limit

Found by a model that tested this release's fixes; 0.3.0 did not have it. Two nodes of five lost their votes, a third failed, and the other two kept saving: 5.8 MB with a limit of 2 MiB.

**Cause.** An expiry needs more than half of all members, and a member without a report counted as having room. Neither voter could evict, since neither had room to confirm.

| Option | Verdict |
|---|---|
| Expire once no running voter has room | Two small disks delete what three large ones hold during their outage, as in 0.3.0 |
| Evict what the stopped replicas have | Does not bound the segments that were sealed since |
| Count a stopped replica with its last limit | Chosen. It expires no more than the five would with those limits |
| Log the limits | Would also outlast a restart, but needs a new entry and snapshot field. Not tried |

**Fix.** Each voter reports its limit, and the owner's next poll passes it to the others, so that it outlasts a failover. The estimate for a stopped replica omits its standby copies and unshared partitions.
It applies only to what no running voter has room for, so a limit that fell just before a crash decides nothing while a running disk has room. With three replicas it never applies.

**Open.** If all three had larger limits, the two exceed their own: expiring would delete what a majority has room for.
Evicting the segments that the stopped replicas had would delete the last copies that are known to exist, and refusing writes at the limit would stop the live views while the disks still have room.
The limits are in memory, so a replica that stopped before the owner's process started counts as having room too.

The new segments exist only on those two, so no outcome keeps the limit, the readings and the writes together. The expected failure and `twoRunningVotersExpireNothingThatThreeStoppedReplicasHaveRoomFor`
run the same schedule, in which every write is acknowledged, and only one of them can pass. The configured limit is what yields.

**Second fix.** The disk itself must not fill, since that stops the node. Once a voter's files reach the space that is reserved for the log, and stopped replicas prevent the expiry, the owner answers `retry` and logs a warning.
Writes resume by themselves when a replica returns or space is freed.

**Cost.** A poll has a name and a limit for each voter. The owner of an empty partition polls until every voter has all limits.

**Tests.** `DiskLimitTest.twoRunningVoters...`; the one with three larger replicas and the limit is an expected failure.
