# Abandoned reports blocked all reads of events

**Found** by a model that tested 0.3.0. Clients requested 250 reports of 6M events, and disconnected after 1 s. For over 50 s every report and page then named the healthy site as unreachable.

**Cause.** Nothing ended a report's scan. The scans shared one queue, and the owner's 256 slots, with pages and samples.

**Fix.** An owner scans only for the time that a request grants, and the node that has the client asks again only while that client is connected. Reports have their own queue and slots,
and a refusal is a 503. A read of samples ends at its caller's timeout.

**Cost.** A client that closes its sending side gets 503 for a report that takes over 120 ms, because a server cannot tell that from a disconnect.

**Tests.** `AgedEventLogTest.reportsDelayNoOtherReadAndEndWithTheirCallers`; `history/abandoned_reports_block_history_reads.py`, which CI omits.
