# views-10, known-20, known-81: timely meters were held

Found by the views tester, a model. Meters reported every 5 s on clocks that tick every 8 s. They were held for 10 s at a time, and 16 of 20 transformers were listed as outages.

**Cause.** Only ticks of 10 and 60 s were known. After any other tick the clock counted as running, so its next repeated timestamp was a delay.

**Fix.** A clock that has stood still learns its tick, as the greatest common divisor of its steps. A fast clock that steps back to within 6 s of the cluster's is now
current at once, since no delay causes that; it was held for 4 s.

**Indistinguishable histories, still open.** The meter is held in each, which sends no command.

- A clock that is set back to a wrong time, and yesterday's reading with a new sequence: 4 s.
- A clock that stops or loses time during an outage, and a backlog: 4 to 10 s.
- A wrong clock whose readings a rollback has all erased, and a replay that has not ended: 4 s and two readings. The oracle allowed 14 s, and now enforces that.
- A meter whose change of feed a rollback has erased, and one that never changed it: until its next reading.

**Cost.** A delay of less than one tick does not show. The clock record has a new rate.

**Tests.** `CurrentEventTest.clockWithAnyTickStaysLive`, `clockWithAnyTickIsHeldOnlyDuringItsBacklog`, `fastClockThatIsCorrectedStaysLive`; the expected failure
`clockThatIsSetBackToAWrongTimeStaysLive`. `views/views-10-coarse-clock-held.py` passes.
`IndistinguishableHistoriesTest.holdsAReadingAfterAStepBackOrFromBeforeAReset` runs the first pair of histories.
