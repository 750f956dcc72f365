# A stopped feed has no age after a move and a takeover

**Found** by the audit tester, a model. The region was correctly stale, with a null `feed_age_ms`.

**Cause.** The meter had moved after its feed stopped, so it stayed in the transit feed, which has no estimate at a new owner. Meters that did not move have one.

**Not fixed.** No change was tried. A transit feed's logged time is that of its first imported meter, and later ones can have older proofs, so using it could understate the age.
Null says that the age is unknown, as [Feeds](../../docs/feeds.md#how-it-works) describes.

**Test.** `EpochStartTest.aStoppedFeedHasAnAgeAfterATakeover`, an expected failure.
