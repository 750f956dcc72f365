# migration-1: the upgrade steps led a site with two dead nodes into a wait

**Found by** the migration tester, a model.

**How it showed.** Under a99bac65, three of five nodes served. After the documented stop and upgrade, no group elected an owner, and `remove-node` failed too.

**Cause.** A restart of all voters needs four of five replicas, because this release counts demoted voters. The steps did not say to remove dead nodes first.

**Fix.** That is now the first upgrade step. The wait itself remains, and `force-recover` ends it.

**Cost.** None.

**Test.** `storage/staggered_power_loss.py` checks the wait.
