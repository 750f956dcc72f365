# A new owner misjudged the outage (seeds-C, known-11, known-13, known-18, known-19)

Found by the simulator, and a model that traced its seeds. Silent meters counted as live, and a lost feed was flagged late. A clock step
could instead make every meter silent.

**Cause.** Replayed entries were dated by their replay, and a tolerance of 3 s hid that. The wall clock was trusted for 6 s after a start.
An importing owner that had lost the exported proofs restarted the feed's timeout.

**Fix.** Only entries from after the replica's join count as recent. Without one, the estimate must agree with the wall clock, and the
higher of the two counts; otherwise the outage is unknown. After 0.5 s of recent entries the wall clock is ignored. An imported feed without
a proof gets the failover's deadline.

The time of a transfer or of delayed frames has [its own page](known-18-late-silence.md).

**Cost.** After a failover during a move, the moving meters can be stale until their feed confirms.

**Tests.** `OwnerTimeTest.aLeaderThatLoggedNoTickDoesNotShortenAnOutage`, `aClockStepAtAFailoverToARestartedReplicaIsNoOutage`,
`MovedMeterFeedAgeTest.aFailoverOfTheDestinationDoesNotRestartTheFeedTimeout`.
