# A change on a cut-off side blocked an added meter's look-up

Found by the sources tester, a model. The source had seen a topology version that no reachable node knew. An added meter got no reading, and the healthy sites stayed stale until the heal.

**Cause.** Every node refused the [query of removals](bug-waiting-readings-of-readded-meter.md) for that version, and `ReaddedSources.loadFilter` repeated it without a timeout.

**Fix, partial.** After 8 s the look-up ends without a filter, as it did before the query existed.

**Cost.** After that timeout, a re-added meter gets the waiting readings of its former device.

**Still open.** The feed is held back for those 8 s. From reading, deferred MQTT batches wait for the same query until the heal.

**Tests.** `ReaddedSourcesTest.stopsQueryingAfterTheTimeout`. `connectors/sources_2_split_changes_block_lookup.py`.
