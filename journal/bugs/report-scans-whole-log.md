# Reports timed out once the event log was long

**Found** by a model that tested 0.3.0. With 83M events, a report of one transformer and 10 s ended after 20 s with `meter_count` 0, and named the healthy site as unreachable.

**Causes.**

- An interruption is in its end event, so the scan ran from `from_unix_ms` to the end of the log.
- It used the catalog of its start, and a merge deletes its inputs after 10 s.
- A timeout and a missing file both counted as an unreachable site, and the figures of that site's other partitions stayed in the sum.

**Fix.** A segment of events ends with an [index of their times](../aged-partition.md#reports). A report proceeds in rounds of at most 1 s, each with the present catalog, for up to 120 s. A timeout is a 503,
and an unreachable site adds nothing. Pages of events use the index too. On a shared machine, the script's report was then exact in 0.3 s with 94M events.

**Cost.** One row per 1,024 events and per seal. Events that 0.3.0 sealed have no index, so a report reads all of those after its start.

**Tests.** `AgedEventLogTest`; `SegmentTest.theIndexOfEventsExcludesNoneThatWereSealedWithoutIt`; `IncompletePageTest.aReportHasNoFiguresOfASiteWithAnUnreachablePartition`;
`history/report_times_out_on_long_event_log.py`, which CI omits.
