# A cut between two nodes blocked a justified shed (views-9)

**Found** by the views tester, a model. With only the path between two owners cut, the region stayed fresh and its rule stayed at
`scan_failed`.

**Cause.** Links go through any relay, but a scan went only to the remote owner. The detour needs a whole site to be silent.

**Fix.** `ScanRouter` probes routes through the other replicas of both partitions once a request is 250 ms late, repeats the request on the
first that answers, and keeps that route. A probe scans nothing, so a large scan is not multiplied.

**Cost.** One small probe for each scan that takes over 250 ms; about 0.5 s once after a cut.

**Test.** `DetourRuleTest.ruleShedsWhileThePathBetweenTwoOwnersIsCut` failed before the fix, for the pair and for either owner's uplink. The
script passes on real processes, also with `--uplink`.
