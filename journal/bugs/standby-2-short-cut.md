# A cut of 3.5 s raised the standby's lag to 18 s (standby-2)

A lead of the audit tester, a model: takeovers lost 16 s and 19 s after faults of the standby site. In the simulator a rollback of that site delays its copy by only
2 s, but a cut of 3.5 s at the start of a copy raised the lag to 18.4 s.

**Cause.** After any failure a holder probed for an owner, and then waited 2 s and for its next check.

**Fix.** In the first 10 s of an outage, `OwnerCopier` retries at its next check. The same cut now gives 14.2 s. The duration of a cut still adds to the
lag that the copy had at its start, which is up to 9 s.

**Cost.** After a short cut, the copy shares the network with links that are catching up.

**The other fault.** The 19 s followed a forced recovery of the standby site, on saturated cores. Copying uses no group of that site, and in the simulator the lag stays under 15 s, also if both holders die
(`StandbyFaultTest.aForcedRecoveryOfTheStandbySiteKeepsTheLagWithinItsLimit`). That leaves the overload, or the delay above, as its cause.

**Test.** `StandbyFaultTest.aShortCutKeepsTheLagWithinItsLimitInEveryPhaseOfACopy`.
