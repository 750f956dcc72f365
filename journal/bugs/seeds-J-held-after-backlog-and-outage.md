# A timely meter stays held after a backlog and an outage (seeds-J, open)

Found by the simulator (ground-truth seed 307568 on fa02c32e, `FALSE_DEGRADED`). A meter's clock was 12.7 s behind. Its very first readings
arrived as a backlog, the last of them 0.9 s late, and it then was dark for 11 s. Its next three readings were timely, but it stayed held.

**Cause.** After a replay, a wrong clock is current once its offset has changed by under 1/16 of the elapsed time over 4 s. This offset fell by 0.9 s in 10 s,
so the 4 s began again at the meter's return. That rule is the same on a99bac65.

**Not fixed, and no fix was tried.** A backlog that drains at 9% has the same timestamps and arrival times, so a wider tolerance would show old values as live.
The error is on the safe side, and ends with the first reading that is 4 s after the return. The oracle is unchanged, so such a seed still fails.

**Test.** `CurrentEventTest.wrongClockIsLiveAfterAnInitialBacklogAndAnOutage` is the expected failure.
`IndistinguishableHistoriesTest.holdsASlowClockAfterABacklogOrABacklogThatContinues` runs both histories.
