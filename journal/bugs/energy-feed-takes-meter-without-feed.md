# An energy reading put a plain HTTP meter behind its feed

A model that compared the fixes with 0.3.0 found this regression. Power came by plain HTTP, and a billing job posted energy through a feed and ended. The meters were then stale, and one that lost its supply was unreachable instead of dark.

**Cause.** `SourceUpdater.selectFeedOfPartialEvent` joined every source without a feed, although the feed cannot confirm another writer's power.

**Fix.** A partial event takes a source without a feed only if it has never been live, shows a known zero, or its value is not current. `NaiveGrid` had copied the wrong rule, and now has this one.

**Test.** `SparseMeterOutageTest.anEnergyReadingTakesNoMeterWhosePowerHasNoFeed`.

**A wrong guess.** The first fix did not join a source whose value is not current. An energy-only meter with a past last gasp then joined no feed after the retirement of its own, and 4 of 40 seeds of `outages` had a false outage.

**A second case.** A plain HTTP meter whose newest power reading was delayed or backfilled still joined the energy's feed. The identity flag `HELD_WITHOUT_FEED` now marks such a value, and no partial event takes the meter while that value is within the silence timeout.
Without that expiry, one imported power reading would keep an energy-only meter out of its feed, and each loss of the feed would be an outage. `SparseMeterOutageTest.anEnergyReadingTakesNoMeterWhosePowerWasBackfilled` tests both, and `anEnergyReadingTakesAMeterWhosePowerAFeedHasBackfilled` the backfill of a feed.
