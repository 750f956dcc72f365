# Slow meters whose readings came in a backlog were an outage

A model that tested the clients during the work on 0.3.1 found it. After a restart of the MQTT source, all of its slow meters were dark until their next report, although their newest readings were 15 s old. A restoration that waited 2 s at the broker ended no outage.

**Cause.** Backfill never counted as a report. The source delayed its feed by the cluster's timeout, which suffices only for 2-second meters.

**Fix.** Backfill that becomes the newest event is a report at its own time: its `measured_ms`, or its timestamp corrected by the usual offset. That holds for every meter.

**Test.** `SparseMeterOutageTest.backfillCountsAsAReportAtItsOwnTime`; the planted bug `backfill_is_no_report`. `QueryTest.aMoveGivesNoStartTimeToMetersWithOnlyBackfill` expected an outage of meters that kept sending recent backfill, and now waits for their timeout.

**Cost.** None.
