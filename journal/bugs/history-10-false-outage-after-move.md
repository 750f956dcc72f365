# Reporting meters were outages after a move (history-10, known-14)

Found by the history tester, a model, and the simulator. After a pause of `move-site`, timely readings looked delayed.

**Cause.** The new owner added the time since the last trial, most of which the final checkpoint already had. A takeover after a cancelled
move used that trial's time too.

**Fix.** The former owner states the age of its checkpoint, and the command passes it on with that seed.

known-14 (seed 80033651) has another cause, and is not changed here. That meter's timestamps advance by 1 ms per reading. After a freeze of
over 5 s its readings counted as a backlog, as for any stopped clock.

**Cost.** None.

**Tests.** `OwnerTimeTest.aDelayBeforeTheSuspensionOfAMoveCountsOnce`. On real processes, `history/false_outage_after_planned_move.py`
passes.
