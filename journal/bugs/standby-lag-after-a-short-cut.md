# A standby's lag passed 15 s after a cut of 3.5 s

**Found** by `StandbyFaultTest`, after an unrelated change had shifted its random draws. With twelve seeds of its four cuts, 3 of 48 reached 15.1 to 15.3 s.

**Cause.** A copy that the cut had left partial was followed by two of the holder's checks: one to probe the owners, and one to start the next copy. That took 400 to 860 ms.

**Fix.** The end of a partial copy and a successful probe each start a check at once. The highest lag of the 48 cuts is now 14.8 s.

**Left.** The margin is small. A request that was sent just before the heal still waits for TCP's retransmission, or for its timeout of 2 s.

**Test.** `StandbyFaultTest.aShortCutKeepsTheLagWithinItsLimitInEveryPhaseOfACopy`, which fails without the fix only for some draws.
