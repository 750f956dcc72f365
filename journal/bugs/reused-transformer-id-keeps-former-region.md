# A transformer whose id was used again stayed below its former region

**Found by** the core tester, a model.

**How it showed.** A transformer was removed, and later added in another site and region. The former region's events and reliability report had the new transformer's outages too, without a flag.

**Cause.** A partition records the parents of a view that it removes, so that the view's events stay below them. Only an edit of that partition that lists the id again cleared the record.

**Fix.** A read that finds removed views asks the owners which of them exist, and omits those. Of several removals of one id, only the last counts.
Recording every addition was rejected: a grid that is loaded by one `topology apply` would put 40,000 records into every reply.

**Cost.** One more round trip to resolve a `view` that has lost a transformer. The result is cached for 30 s.

**Open.** Events name their actors by id, so the former transformer's own events, and those of its removed meters, follow the id. A tester of this fix showed that on real processes:
the former region's indices fall. Before the fix, both regions had those events. A scope would need a range of times for each such key, which was not built.

**Test.** `MovedOutageTest.aTransformerWhoseIdIsUsedAgainLeavesItsFormerSubstation`. `aRemovedMetersOutageStaysWhenItsTransformersIdIsUsedAgain` is an expected failure.
