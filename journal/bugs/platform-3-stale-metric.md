# platform-3: the metric of stale views ignored lost feeds

**Found by** the platform tester, a model.

**How it showed.** `tieline_pinned_stale_views` was 0 while a region was stale behind a lost feed.

**Cause.** The sample had its own test for staleness, which read only the proof.

**Fix.** It uses `Freshness.compute`, as a read does.

**Cost.** Each sample copies the pinned rows; not measured.

**Test.** `HealthReportTest.theMetricCountsViewsBehindALostFeed`, and `recovery/platform_3_stale_metric_ignores_feeds.py`.
