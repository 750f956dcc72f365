# A mapped interval was saved with its end as the offset

**Found by** the connectors tester, a model.

**How it showed.** A load profile had times such as `2025-01-09 08:00-08:15`, and its mapping a `zone`. `ingest` exited with 0, and stored the readings 9 to 17 hours late.

**Cause.** That text is also an ISO 8601 time with the offset -08:15, and an offset overrides the zone.

**Fix.** An entry with a `zone` rejects a time without seconds whose negative offset could be a later time of that day, unless the zone has that offset.
Rejecting every foreign offset would refuse correct files that mix local and UTC times. Without a `zone`, nothing tells the two readings apart.

Another tester, a model, found that `08:00:00-08:15:00` and `10:00-11` still passed. An offset with seconds is now always rejected, since ISO 8601 has none, and the rule above covers whole hours.
`08:30:00-08:45` remains a time with an offset, because that is the usual form of RFC 3339.

**Test.** `IsoTimestampsTest.theEndOfAnIntervalIsNoOffset` and `anIntervalWithSecondsOrWholeHoursIsNoTime`.
