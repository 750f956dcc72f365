# `/v1/sites` gave a hosted site its host's row (record-12, backups-14)

Found by the record and backups testers, both models. It had a round trip to itself, and none to its host.

**Cause.** The host's node answers for its own site.

**Fix.** The host's link to the hosted site is listed as that site's link to the host.

**Cost.** None.

**Tests.** `HostedSiteTest.everySiteHasARoundTripToEveryOther`. On real processes, `recovery/record_12_hosted_round_trips.py` passes.
