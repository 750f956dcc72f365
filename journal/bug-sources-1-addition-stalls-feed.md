# An addition during an outage made a source's healthy sites stale

Found by the sources tester, a model. With one site paused, adding a meter that already reported made the other sites stale for about 3 s.

**Cause.** The look-up [waits for the query of removals](bug-waiting-readings-of-readded-meter.md), which waits about 4 s for the silent site. An open look-up holds back the feed.

**Open.** No fix was tried. A timeout below 4 s would write a former device's readings during an outage, which loses the new device's. The query would have to skip silent archives.

**Test.** `connectors/sources_1_addition_stalls_healthy_feed.py` is an expected failure.
