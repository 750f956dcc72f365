# Idle nodes never learned their host's new addresses

Found by the peers tester, a model. After all nodes of a host site were readdressed, the hosted site's idle nodes stayed ready with stale views.

**Cause.** Only the idle nodes started exchanges of the map with their host.

**Fix.** The replicas of the host's catalog also exchange with the idle nodes, in turn.

**Cost.** One call a second per catalog replica and hosted site.

**Tests.** `AddressChangeTest.idleNodesLearnTheNewAddressesOfTheirHost`. The tester's script passes.
