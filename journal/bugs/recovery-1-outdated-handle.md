# A cached handle named another meter (recovery-1, history-1, clients-10)

**Found by** the recovery, history and clients testers, all models.

**Symptom.** After a takeover or a rollback, a Java writer's reading got `SAVED` and appeared, `fresh`, on another meter.

**Cause.** A batch names sources by handle, and a router caches handles without limit. A partition that has lost an edit assigns
the same handles to other ids. Lost handles were reserved only if a surviving site had heard of the edit.

**Options.** An epoch in each batch covers a takeover, but not a rollback of every disk, which has no epoch. A history id would
have to travel with every look-up, id download and index shard, and would void every route at each power loss. Neither was built.

**Fix.** The owner checks what a handle stands for. A batch carries the sum of a 32-bit checksum of each event's handle and id,
and is logged only if the owner computes the same sum. Otherwise the owner returns its checksums, and the router locates only the
sources that differ, so one outdated route cannot hold back the batch's other meters. HTTP ingest and the broker sources use the same router.

The lead that a third `Batch.split` repeats a batch number was true by arithmetic: a part at offset 1,024, split again, and its
neighbour at offset 1,025 two levels up can get the same number. It was not seen in a run. A batch's number and its position in
the order are now separate, and numbers come from a counter.

**Cost.** Wire version 3; 8 bytes per batch; 4 bytes per source in each router and replica; one more table read per event at each end.
A wrong handle passes with probability 2^-32.

**Tests.** `OutdatedHandleTest` (without the fix, M24 shows M25's power), and `BatchTest`.
