# An outage's start jumped to the return of a feed (views-3)

**Found** by the views tester, a model. With one meter at 0 V and one silent, a gateway pause of 2 s moved `since_unix_ms` to its end.

**Cause.** A silent meter behind a lost feed is not dark, so the transformer cleared its detection time.

**Fix.** It keeps that time while every meter is dark or silent behind a lost feed.

**Cost.** One more transformer field, `possibly_dark_meter_count`. If the supply returns and fails again while the feed is lost, the first
start stays.

**Test.** `QueryTest.theStartOfAMixedOutageSurvivesTheLossOfItsFeed` failed before the fix. The script passes on real processes.
