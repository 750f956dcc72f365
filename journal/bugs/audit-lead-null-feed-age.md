# A stopped feed has no age after a move and a takeover

**Found** by the audit tester, a model. The region was correctly stale, with a null `feed_age_ms`.

**Cause.** The meter had moved after its feed stopped, so it stayed in the transit feed, which has no estimate at a new owner. Meters that did not move have one.

**Fix.** A transit feed's logged time was that of its first imported meter, and later ones can have older proofs. A lost transit feed now keeps the oldest,
and uses it as its estimate. If its owner did not know the imported proofs, it logs no time, and the age stays null.

**Test.** `EpochStartTest.aStoppedFeedHasAnAgeAfterATakeover`.
