# Late proofs made every subscriber search the cluster

**Found** by a model that read the code behind the profiles of a storm on 120 virtual servers. Look-ups appeared with each topology change, on servers that were already short of CPU.

**Cause.** Half a second after a site's topology version changed, a subscriber located every actor whose proof was older than that change. With a lag above 0.5 s, that was each actor
of each subscriber, up to several times per change. Routers did the same for every reading that waited for a stalled partition.

**Fix.** A subscriber searches only if its owner is unreachable or may be withholding the row, and a router only for [sources that have left](../moved-routes.md).

**Cost.** An actor whose former owner is reachable but withholds its rows is found after up to 5 s instead of 0.5 s. The ingest protocol has one more message.

**Test.** `SubscriberLookupTest`, `OutdatedRouteTest`.
