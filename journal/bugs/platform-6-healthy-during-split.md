# platform-6: the status was healthy during a split

**Found by** the platform tester, a model.

**How it showed.** `cluster status --check` exited with 0 from a host that reached both sides, while the region was stale everywhere.

**Cause.** It asked each node only about itself and its groups.

**Fix.** If those have no problem, it asks each catalog's replicas for their round trips to the other sites. A link that none of them can use, twice in a row, is cut.

**Cost.** One more round trip between sites, and up to 2.6 s during a cut.

**Test.** `HealthReportTest.theStatusIsUnhealthyDuringASplit`, and `recovery/platform_6_healthy_during_split.py`.
