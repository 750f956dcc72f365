# sources-1: adding a reporting meter during a site's outage makes a source's views stale

**Found by** the sources tester, a model, in the fix for [waiting readings](waiting-readings-of-readded-meter.md).

**How it showed.** The healthy sites' regions were stale for 2.6 to 3.0 s.

**Cause.** The meter's waiting readings hold the feed back until the query of removals ends, and that waits for the silent site's archive.

**Fix.** None. The earlier fix stays, because the bug that it removed lost readings.

**Cost.** None.

**Test.** `connectors/sources_1_addition_stalls_healthy_feed.py`, an expected failure.
