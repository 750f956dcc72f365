# A client stayed stale after a rollback of topology changes (known-31)

Found by the developers, models, and then in 13 of 300 seeds of the `rolled-back-commands` workload. A client held a version of the lost
history that the owner never reached again, although all clocks were correct.

**Cause.** The clock bound grew by 2^26, or 64 s of the clock, per topology version, to stay above the margins of moves. A rollback lowered the
topology version, and with it the bound.

**Rejected.** A jump on a client's claim breaks LINK-2. A faster clock passes 2^53. A constant lead after a restart is lost by the next
rollback. A smaller margin lets a cut-off former owner overtake the new one.

**Fix.** The bound depends on the clock alone, and no jump stays ahead of it (`VersionJump`). The part of a margin that the clock has not
reached is deferred, and the owner logs that jump when it is due. So is the jump of a partition that restarts while it exports an actor, which
was omitted. A constant 2^46 keeps the bound above the stored versions of disk format 2, whose log entries replay by their own rule.

**Cost.** A change that adds actors within 64 s of an earlier jump causes a second jump, which sends the partition's linked rows again. Until
then a move's margin is 2^20 entries per second since the former owner's jump, and at least 2^18. A takeover no longer has a lead of 17 minutes
for a clock that is behind. There is a new entry type, a flag in each discontinuity and a snapshot field.

**Left.** With a clock that is behind the lost jump, nothing but the client's claim shows the lost version, so its copy stays stale.
The cluster cannot tell that client from one that invents a version, and a client that dropped its version by itself would show a lower one.
`VersionHistoryTest.aLostVersionThatOnlyAClientHoldsIsStaleAfterARollbackOntoSlowClocks` checks that outcome.

**Tests.** `OutdatedHandleTest.aReaderOfTheLostHistoryCatchesUp`, `MoveVersionTest`, `VersionJumpTest`,
`SimulationTest.clientsCatchUpAfterARollbackOfTopologyChanges`, and `recovery/known_31_rollback_lowers_versions.py` on real processes.
