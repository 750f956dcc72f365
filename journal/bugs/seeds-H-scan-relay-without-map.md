# A node without a map crashed on a relayed scan (seeds-H)

Found by the simulator (history seeds 21895, 22353 and 23815 on f965494e), run by the replication developer, a model. A node that had
no cluster map yet threw a `NullPointerException` on its event loop.

**Cause.** A rule's scan that gets no answer is relayed through the partitions' other replicas. A replica that restarts with an empty disk is
still listed, and the relay's handler assumed a map. The relay was never released.

**Fix.** It refuses the request, and the sender tries its other routes. The other control methods that are new since a99bac65 were read for the same mistake.

**Cost.** None.

**Test.** `DetourRuleTest.nodeWithoutAMapRefusesToRelayAScan`.
