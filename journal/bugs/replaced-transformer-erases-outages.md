# Replacing a transformer erased its outages from the region's report

**Found** by a model that tested 0.3.0. A region's SAIDI fell from 4.04 to 1.22 minutes.

**Cause.** An event names the parent of its own time, and a scope had only the present views.

**Fix.** Partitions keep `FormerLinks`, with which a reader adds removed views and arrived meters to its scope, and excludes departed ones. See [the decision](../captured-transitions.md).

**Cost.** One more round trip to the owners when a node resolves a `view`, which it caches for 30 s, and another for each level of removed views. A moved source's state grows by about 20 bytes.

**Test.** `MovedOutageTest.aReplacedTransformerStaysInItsSubstation` and `endedOutagesFollowTheirMeter`; the planted bug `outage_stays_with_former_parent`.
