# seeds-E, known-10, known-12: an older reading replaced the shown one

Found by the ground-truth simulation (seed 90029262), and by a model that read the code. A rollback hid a counter reset. Backfill from before the reset had the
highest sequence and was shown, and the next current readings were saved as late. With mixed sequences and timestamps, a delayed reading could also replace a newer one.

**Cause.** The head's earlier timestamp was taken for a step of the clock. The order of events was judged without the source's own clock offset.

**Fix.** The tracker now gets that offset. Such backfill is counted and not shown. A reading that is current on the clock from before the apparent step is a conflict.
A change between counters and timestamps records whether both have one clock, and a gateway's timestamp is compared with the true time of a slow head.

An undeclared reading with an earlier timestamp is a conflict if the counter cannot have reached its sequence since the shown one. The offset of a slow counter's clock is stored
when a gateway's timestamps replace it, which orders its delayed readings. A test of that found another fault: a slow counter that alternated with a gateway's timestamps was hidden,
because an estimate from before the step made the two clocks look like one.

That offset came from the counter's last timestamp, and had a margin of 6 s, so a reading with a delay of 12 s still replaced a newer one. It now comes from the source's
clock, with a margin of 1 s. `doesNotShowADelayedSlowCounterOverGatewayTimestamps` covers single readings with delays from 4 s.
One with a delay of 2 s is still shown: a current reading of a clock that stood still for 2 s has the same sequence, timestamp and arrival time.
`doesNotShowASlowCounterThatOneGatewayTimestampOvertook` is that expected failure.

**Indistinguishable histories.** An undeclared reading with a reachable sequence and an earlier timestamp can follow a step of the clock, or precede an unseen reset. It is
shown, as held if it is over 6 s behind. `IndistinguishableHistoriesTest.holdsAReadingAfterAStepBackOrFromBeforeAReset` runs both, and
`EventIdentityTest.doesNotShowAReachableSequenceFromBeforeAnUnseenReset` is the expected failure.

An unreachable sequence, such as 9 directly after 6, was formerly saved, and is now a conflict (`savesAnUndeclaredReadingFromBeforeAnUnseenReset`, an expected failure).
The restarted counter will use that identity too, so one of the two readings must be rejected. Saving the old one rejected the current 7, 8 and 9.

**Cost.** After such backfill the meter gets conflicts until its counter passes that sequence, or `generation` rises.
A counter that jumps while its clock steps back gets conflicts for up to a minute.
If a slow clock loses over 1 s plus a tick while a gateway stamps its readings, and the counter does not show that, its next readings can be taken for late ones.

**Tests.** `EventIdentityTest.hidesNoCurrentReadingBehindOneFromBeforeAnUnseenReset`, `doesNotShowADelayedCounterOverReadingsWithoutSequences`,
`doesNotShowADelayedGatewayTimestampOverASlowClock`, `rejectsAnEarlierReadingWhoseSequenceTheCounterCannotHaveReached`,
`doesNotShowADelayedCounterWithAWrongClockOverGatewayTimestamps`, `showsASlowCounterThatAlternatesWithGatewayTimestamps`. There is no script.
