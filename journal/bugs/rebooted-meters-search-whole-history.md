# Rebooted meters searched their whole history

**Found** by a model that tested 0.3.0. 1,000 meters with a week of readings restarted their counters, and their clocks at 2000-01-01. Their substation was stale for a minute.

**Cause.** A look-up selected segments by the timestamps of all their meters, so one other unset clock selected every segment. The search for a gap had no highest timestamp, so it gave up
after 48 segments or at any deleted range, and each further reading needed a look-up.

**Fix.** `SlowClocks` has [the periods](../aged-partition.md#look-ups) in which each source saved timestamps that were over 30 days old, and they move with it. The gap of such a reading spans 30 days of timestamps,
and only the source's own deleted ranges discard a gap. In the 24 newest segments, a block is skipped by the bounds of its sequences.

That version still failed the script, with 11 stale seconds on a loaded machine: the 24 newest segments of a small partition hold most of its week. The search for a used key now ends after the segment that
brings it to 36,000 readings of the source, and a counter without a gap gets its bounds from the page's headers. Duplicates are found by their timestamps, so they are unaffected.

**Cost.** A used key that is over 36,000 readings old may no longer show a restart. Up to 32 bit sets of a partition's handles in its state, and one byte in most moved sources.

**Open.** A meter whose earlier run also had an unset clock still reads the segments of that run. If that run has expired, the meter gets no gap, so each of its readings needs a look-up until its counter passes the former one.
`RebootLookupTest.aSecondRebootNeedsOneLookupAfterTheFirstRunHasExpired` is an expected failure.

**Tests.** `RebootLookupTest`, `SlowClocksTest`, `SegmentTest.aSelectorGetsTheBoundsOfTheSequencesThatItMaySkip`; `history/rebooted_meters_search_whole_history.py`, which CI omits.
