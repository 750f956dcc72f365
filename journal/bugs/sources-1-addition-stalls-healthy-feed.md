# sources-1: adding a reporting meter during a site's outage makes a source's views stale

**Found by** the sources tester, a model, in the fix for [waiting readings](waiting-readings-of-readded-meter.md).

**How it showed.** The healthy sites' regions were stale for 2.6 to 4.6 s.

**Cause.** The meter's waiting readings hold the feed back until the query of removals ends, and that waited for the silent site's archive.

**Fix.** Every reachable site archives each change, so the silent one rarely adds anything. After 400 ms, `RemovalLister` answers from the archives that have replied, if they hold
every change that the map, a later edit or the client names. Otherwise it waits as before. Answering from the first complete archive at once was rejected: a healthy site could then be
left out, and only it may have a change that a rollback undid.

**Tests.** `RemovalListingTest.doesNotWaitForASilentSiteIfTheOtherArchivesHaveEveryChange` and the test after it. `connectors/sources_1_addition_stalls_healthy_feed.py` had no stale second in two runs.
