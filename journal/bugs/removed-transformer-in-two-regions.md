# A removed transformer counted in two regions

**Found by** a tester, a model, with real processes.

**How it showed.** A transformer with two interruptions was removed, and its substation later moved to another region. The reports and event lists of both regions had them.

**Cause.** A region links its transformers directly, so the last parents are the substation and the region. `FormerLinkRead` accepted any of them: the former region by its link, and the new one through the substation.

**Fix.** A read below a view with local views omits a removed view that another present view of that type had linked. The interruptions stay in the former region, and pass to the substation's region if that is removed.

Following only the substation would suit the hierarchy better, but was not built. A departure stores its parents as hashes without a type, and each partition records only its own links.

**Cost.** The request lists the other regions, and the reply has the departures from them. Not timed.

**Left.** If the removal leaves the substation wholly in another site, the interruptions count in two `region_local` views, which are of two regions once the substation moves.
By the code, the transformer's site keeps its direct link, the other site now links the substation, and `listSiblingKeys` finds no siblings for a local view. `region` and `region_global` are right.

**Test.** `MovedOutageTest.aRemovedTransformerCountsInOneRegionAfterItsSubstationMoves`, and the expected failure `aRemovedTransformerCountsInOneLocalView`.
