# `outages` lacked dark meters after a move

The storm benchmark showed it on 120 servers: 221 of 17,875 rows had too few dark meters, on pages without a flag. On the simulator, a move over links of 150 ms gave 3 dark meters instead of 10. Fast moves did not.

**Cause.** A moved meter is behind a transit feed, which expires after 1 s. A silent meter behind a lost feed is only possibly dark. `topology_changing` ended with the change, but the transit lasts until the gateway has found the new partition and confirmed.

**Fix.** A page is `topology_changing` while a partition has such an expired transit feed (`FeedMonitor.hasExpiredTransit`). Feeds that were lost before the change do not count, and the flag ends 10 s after the release, when the gateway counts as lost like any other. Carrying the dark state with the meter would not suffice: a meter can also fall silent during the move.

**Test.** `QueryTest.outagesAreExactOrFlaggedWhileDarkMetersMove`; the planted bug `transit_is_not_flagged`.

**Cost.** The flag lasts a few of the gateway's round trips longer.
