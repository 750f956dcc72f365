# One corrupting disk failed every takeover, move and restore (platform-5)

Found by the platform tester, a model. Each attempt ended with "does not match its checksum", although two nodes were intact.

**Cause.** A group's other voters read their seed from the first, and the next attempt omitted only stalled nodes. A restore omitted none.

**Fix.** Each voter reads its seed back. `SiteSeeder` omits a node that fails this check, or that serves a corrupt seed. A restore does so too.

**Cost.** One more read of each seed, also while a moving site is suspended. A restore can start with two replicas. A move still needs three intact nodes:
with fewer it names the faulty one, and the site keeps serving.

**Tests.** `StandbyFaultTest.aTakeoverOmitsANodeWhoseDiskCorruptsItsSeeds`, `aMoveOmitsANodeWhoseDiskCorruptsItsSeedsOnceThreeOthersExist`,
`BackupTest.aRestoreOmitsANodeWhoseDiskCorruptsItsSeeds`. On real processes, `recovery/platform_5_corrupt_seed_blocks_takeover.py`.
