# readings-1 to readings-8: faults in the fixes of event identity

Found by the readings tester, a model, on real processes. Their scripts are `views/readings_*.py`. Numbers 2, 4, 5 and 6 were regressions.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 1 | Readings of 2 s, posted every 3 s, stayed hidden after a step back | The pace allowed an error of 25% | 40%, except for a used counter | `EventIdentityTest.rejectsACurrentSeriesThatIsPostedAtAnotherInterval` |
| 2 | After backfill of a reset counter, its current readings were hidden | The backfill looked like a step of the clock | It is no such evidence until a newer reading is shown | `rejectsCurrentReadingsOfAResetCounterAfterItsBackfill` |
| 3 | In a fleet, a restarted meter's readings were duplicates | A retry was trusted with only 4 to 16 first digests | It needs all 256; otherwise `expired` | `ResendTest.limitsTheDigestsOfAFleetOfStoppedClocks` |
| 4 | An `expired` resend made a last gasp held | Every rejection ended a known zero | Not an expired reading from before the last gasp | `HeldSourceTest.expiredResendLeavesALastGaspAKnownZero` |
| 5 | A coarse clock's reading was live after 30 s | A repeated timestamp was always current | After a silence, only within its tick | `CurrentEventTest.repeatedTimestampOfACoarseClockIsHeldBeyondItsTick` |
| 6 | A stopped clock's backlog was rejected | Any rate counted as its pace | At most one reading per 0.7 s does | `EventIdentityTest.savesTheBacklogOfAStoppedClockInSeveralRequests` |
| 7 | Corrected coarse clocks were outages | A correction had to be within 1 s | 6 s, also at a later tick | `CurrentEventTest.fastCoarseClockThatIsCorrectedStaysLive` |
| 8 | A corrected clock's backlog in two requests was rejected | It had to be one burst | Or four times as fast as it was measured | `EventIdentityTest.savesTheBacklogOfACorrectedClockInTwoRequests` |

**Cost.** In a fleet of boot-relative clocks, a true resend beyond the digests is `expired`. A sub-second counter on a stopped clock that restarts below its first
saved sequence is counted and not shown until it reaches that sequence.
