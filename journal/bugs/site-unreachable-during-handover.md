# A read of the event log lacks a site during a planned handover

**Found by** the simulator: `overload` seed 921, near 511e2ddc.

**How it showed.** Without any fault, a page named a site in `unreachable_sites`. A report or a trend of that moment lacks the site in the same way.

**Cause.** For a few milliseconds no replica is a confirmed owner. All refused at once, and the read ended long before its timeout of 1.2 s.

**Fix.** `OwnerCalls` repeats such a request once after 100 ms, within the same timeout, unless half of that would be over.

**Cost.** A read takes 100 ms longer while all replicas of a partition refuse it or its connections.
Queries and listings of readings are unchanged: they report the site, or answer 503, during a handover. Repeating every call of `PartitionQueries` would also delay a rule's scans.

**Test.** `EventLogTest.aPlannedHandoverMakesNoSiteUnreachable`.
