# An old disk with a slow clock stopped a recovered site (migration-3)

Found by the migration tester, a model. After a finished forced recovery and a power loss, one of three nodes started with its disk from before the recovery
and a clock one hour behind. No group elected an owner, and the status advised emptying all three nodes.

**Cause.** A replica refused a recovery whose id was above its median clock, and its old configuration gave it no other clock than its own.
The candidate took every refusal for missing entries, and named all of its voters.

**Fix.** A recovery clears all incarnations, so a request that names one for the recipient proves that the node had joined the recovery. Its clock is then
not compared with the id. The recovery must still include its whole log ([followups-2](followups-2-recovery-with-fast-clock.md)).
A refusal for missing entries is now a message of its own. The status offers to empty the recovered side only after that message from a node that never
joined the recovery. Otherwise it names the refusing nodes alone.

**Cost.** One more message type.

**Open.** If the old disk has entries that the recovery lacks, a site that needs its vote waits until the node is emptied. Either the recovery has discarded those entries
before, or several old disks formed a quorum and acknowledged them since. The disks are the same, and a vote would lose writes in the second history.

**Tests.** In `ForcedRecoveryTest`: `imageFromBeforeAFinishedRecoveryVotesDespiteASlowClock`, `statusDoesNotAdviseEmptyingARecoveryThatOnlyClocksRefuse`, and
`statusAdvisesEmptyingOnlyTheImageWhoseEntriesAFinishedRecoveryDiscarded`, which has the open case as an expected failure. `recovery/migration_3_old_disk_with_slow_clock.py`.
