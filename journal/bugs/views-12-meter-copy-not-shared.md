# A site's copy of a meter was not shared during a cut (views-12)

Found by the views tester, a model. Across a cut, a node answered 503 for a meter that another node of its site was serving.

**Cause.** Only the owner could locate a meter. The search of the site covered the pages of [fallback rows](../fallback-rows.md), which have no sources.

**Fix.** The search also returns each node's copies of other sites' sources, with their partition, version and proof. It asks every node, since a
relay that restarted during the cut has lost its copies.

**Cost.** A meter's look-up or first row that takes over 350 ms causes a request to each node of the site, once a second, in batches of 1,024.
A site of over 16 nodes asks only the first two relays of each partition, so there a restart of the relay during the cut still gives 503.
Asking every node there too passes the expected failure below, and was discarded: each searching node would connect to all others, which the relays of a large site exist to avoid, and [slow look-ups](fallback-searches-slow-cold-start.md) start such searches without any cut.

**Tests.** `FallbackRowTest.everyReaderOfTheSiteGetsAMeterThatOneNodeHolds`, and `views/views-12-meter-copy-not-shared.py` on real processes.
`aLargeSiteSharesAMeterWhoseRelayHasRestarted` is expected to fail.
