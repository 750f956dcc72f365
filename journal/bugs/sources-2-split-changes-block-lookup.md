# sources-2: after changes on both sides of a cut, a source's added meter waited for the heal

**Found by** the sources tester, a model, in the fix for [waiting readings](waiting-readings-of-readded-meter.md).

**How it showed.** The meter got no reading, and the source's feed was behind in the healthy sites.

**Cause.** The source reached both sides, and asked for the removals up to its own map's versions. No node had all of those.

**Fix.** After a failed query, the source asks only for the removals of the site that has the meter. A deadline was rejected, because it would save a former device's reading after any slow query.

**Cost.** After such a failure, a meter that was removed in one site and added in another is not recognized. From reading, deferred MQTT batches still wait for the heal.

**Test.** `ReaddedSourcesTest.doesNotWaitForAVersionThatOnlyACutOffSiteHas`, and `connectors/sources_2_split_changes_block_lookup.py`.
