# A silence around the loss of a meter's feed is not logged (open)

**Found** by the developers, models, by reading the recorder. A meter without a last gasp is silent for 4 s, its feed is lost for 3 s, and it returns 4 s later. The log has `feed_lost`, and no outage.

**Cause.** The silence timeout starts again when the feed returns.

**Why it stays.** A gateway may drop the readings of the time in which it was lost, or make them backfill that arrives much later. A meter with supply that reports every 5.5 s then sends the same requests.
Adding the two silences would log an outage for it at each loss of its feed, and overloaded feeds are lost every few seconds. The report counts the 3 s as unknown.

| Seconds | A meter without supply | A meter with supply that reports every 5.5 s | Requests |
|---|---|---|---|
| 0 | Its last reading | A reading | That reading |
| 4 to 7 | Silent | A reading at 5.5 s, which the disconnected gateway drops | None |
| 11 | Its first reading | A reading | That reading, with the next sequence if the gateway numbers what it sends |

**Test.** `CapturedTransitionTest.aSilenceAroundTheLossOfItsFeedIsLogged`, an expected failure.
