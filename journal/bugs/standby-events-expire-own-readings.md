# A standby's copy of an event log expired its own site's readings

Found by a model that tested 0.3.0. A holder with a limit of 1 MiB kept 2.4 MB of another site's events, and each of its own segments expired within seconds.

**Cause.** Event and sample files counted toward the limit, but could not be evicted. The node therefore asked for the expiry of every reading.

**Fix.** Standby copies have their own quota, beyond which the holder neither downloads nor keeps them. A small voter evicts events and samples too. See [disk-quotas.md](../disk-quotas.md).

**Cost.** A takeover from a small holder lacks the oldest events, and names them.

**Test.** `EventQuotaTest.aStandbyEvictsItsCopyAndKeepsItsOwnReadings`.
