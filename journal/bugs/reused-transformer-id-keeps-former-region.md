# A transformer whose id was used again stayed below its former region

**Found by** the core tester, a model.

**How it showed.** A transformer was removed, and later added in another site and region. The former region's events and reliability report had the new transformer's outages too, without a flag.

**Cause.** A partition records the parents of a view that it removes, so that the view's events stay below them. Only an edit of that partition that lists the id again cleared the record.

**First fix.** A read that found removed views asked the owners which of them exist, and omitted those. Events name their actors by id, so the former transformer's own events, and those of its removed meters, then followed the id.
A tester of that fix showed on real processes that the former region's indices fall. Others found two more cases: the removal of a moved meter sent its events back to its first region, and a meter that was added again took its former device's events along in its next move.

**Fix.** Each removal ends an *incarnation* of its id, at the recorded time of that change. Partitions keep every removal, of views and of sources, and a scope selects each incarnation by its own last parents.
The `view` of a request keeps all incarnations of its id: a transformer is also removed when its only meter is replaced in two changes.
Recording every addition was rejected: a grid that is loaded by one `topology apply` would have a record for each actor.

**A wrong guess.** The first version of this fix no longer asked which ids exist, and listed an incarnation for every removed view. A scope then named each meter that had left a replaced transformer, which exceeds a request's 4 MB at about 500,000 meters.
An id now has incarnations only if they differ. That was found by reading, and no test has that size.

**Cost.** 8 bytes for each removed meter, and a record for each departure of a view instead of only its last, both for 401 days. One more round trip to resolve a `view` with moved meters, if any meter was removed. The result is cached for 30 s.

**Limits.** Incarnations are told apart by recorded times. If two sites' clocks differ by more than the time between a removal and the next use of the id, events of that interval can go to the wrong one.
A reconciliation that repeats a lost removal dates it at the repetition.

**Tests.** In `MovedOutageTest`: `aTransformerWhoseIdIsUsedAgainLeavesItsFormerSubstation`, `aRemovedMetersOutageStaysWhenItsTransformersIdIsUsedAgain`, `aRemovedMetersOutagesStayWithItsLastParent` and `aMeterThatIsAddedAgainMovesOnlyItsOwnOutages`.
The workload `events` ends with removals and reused ids.
