# seed-501244: a feed was confirmed past a reading on a route that a rollback had outdated

**Found by** the `rolled-back-commands` workload, in 5 of 3,600 new seeds.

**How it showed.** After all disks of a site returned to before a move, a view had a `feed_age_ms` of 0.1 to 0.4 s, and lacked an older reading of that feed.

**Cause.** The meter was in its former partition again, and the writer's route still led to the later one. Until that one refused the reading, nothing told the router that its routes were outdated, so it confirmed the former partition's token.

**Fix.** An owner announces its edit versions before its first token. If they lack an edit that it announced before, or that the map publishes, the router marks every route as outdated, as after a topology change.

**Cost.** After such a rollback, a pending reading holds its feed back in every partition until its route is confirmed.

**Test.** `SimulationTest.aFeedIsNotConfirmedToAPartitionThatARollbackHasReturnedItsMeterTo`; all five seeds fail without the fix. It was not reproduced on real processes.
