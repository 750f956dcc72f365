# A coarse clock that was set back stayed held (seeds-M)

Found by the simulator (ground-truth seeds 403518, 403565 and 407696 on dfd1578e, `WRONG_SILENT_COUNT`). A meter whose clock ticks every 10 s was reset by nine days.
It still counted as silent over 14 s after its readings were saved again.

**Cause.** A new offset must be steady, and a coarse clock's offset varies by a whole tick. Each tick could restart the wait.

**Fix.** After a step back, timestamps that stay within one tick of the elapsed time keep the wait running, and end it after 10 s.

**Cost.** After a step back, a backlog that gains less than one tick in those 10 s counts as current. A coarse clock hides such a delay at any other time too.

**Tests.** `CurrentEventTest.coarseClockThatIsSetBackIsLiveAfterTenSeconds`, and `backlogOfACoarseClockThatIsSetBackStaysHeld` for the other side.
