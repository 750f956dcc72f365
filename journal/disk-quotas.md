# Quotas come from the catalogs, and no eviction deletes a last copy

**Problem.** In 0.3.0 a node judged its room by its files. Their names have no kind, and only those of readings have a time. Four losses followed: an owner expired events by its own limit,
a standby's events expired the holder's readings, half of the voters could expire, and voters whose disks filled together evicted the same file.

| Option | Verdict |
|---|---|
| Give event and sample files a time and a kind in their names | Needs a renaming of live files, hard links and backups. The room would still change with each eviction, which the former code compensated in three places |
| A fixed share for each kind and role | Deletes events while the disk has room, and wastes half of a node without a standby copy |
| One cutoff time for all files, as before | A site with 100 times the load cuts its standby's own retention as much |
| Weighted max-min shares of the *listed* bytes | Chosen. It is a pure function of the catalogs and the limit, and needs no new format |

Replicas and standby copies have equal weights. Within each, readings, events and samples have 17, 10 and 5, which guarantees the former quarter and eighth of the limit on a node with one role.

**Eviction.** A wait before an eviction, 30 s in 0.3.0, proves nothing: without a quorum no expiry follows it. A permission in the owner's poll was considered too, but it rests on reports that are a second old,
which is exactly the case of disks that fill together. A voter now asks the others directly. One that has the file and room for it pins its copy and confirms. Two voters that ask each other both hold a pin,
so the last copy stays. The timeout and its progress check are deleted.

**Cost.** If no voter has room and no expiry can be logged, the files stay and the disk can fill, which stops the node. Each sweep sums the listed segments, twice a second, and sorts those of a kind that
exceeds its share. On a full node with both roles, each is guaranteed only half, so the upgrade can expire the oldest events of a node whose events took more than an eighth of its limit.
