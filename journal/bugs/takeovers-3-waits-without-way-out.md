# New waits and refusals lacked a way out (takeovers-3, takeovers-4, takeovers-5)

Found by the takeovers tester, a model, in the fixes of recovery-16, recovery-6 and recovery-15.

| Id | How it showed, and why | Change |
|---|---|---|
| takeovers-3 | A cut-off site of three nodes lost power and one disk, and waited: the empty voter had not reached the standby. A forced recovery left it unverified | `PowerLossDetector` lets it vote if a majority has the same configuration, and last served within 15 s of each other. Otherwise `cluster skip-verification` ends the wait, without a loss |
| takeovers-4 | No site could move to its standby while the next standby was down | `move-site --without-standby` |
| takeovers-5 | With most of its host destroyed, a site's past takeover was described as the one to be made | A repetition needs a reachable majority of each group; otherwise the command refuses |

**Cost.** In a cluster of several sites, each node writes a small file every 5 s.

**What no fix can remove.** Let a1 be empty, a2's disk be from time X and a3's from time Y. Either the nodes stopped then, or the site
moved afterward and a2 was rolled back. The disks are the same in both cases, and no message crosses the cut, so any rule errs in one:

- If X and Y are far apart, or a restart lies between them, the site waits. That includes a power loss long after one node has failed.
- If they are close, it serves. That includes a rollback to an image from the moment at which a3 stopped. The loss is reported at the heal.

**Tests.** In `FormerEpochTest`: `aCutOffSiteResumesAfterAPowerLossWithALostDisk`,
`anOperatorResumesACutOffSiteWhoseRemainingDisksStoppedAtDifferentTimes`, which has the expected failure, and
`idleNodesThatServedFromDisksOfBeforeTheMoveAreReported`. In `EpochStartTest`: `aMoveIsRefusedWhileTheNextStandbyIsCutOff` and
`aTakeoverIsRefusedWhileAMinorityOfTheHostRuns`. The scripts `recovery/takeovers_3_*.py` to `takeovers_5_*.py` pass. That of
takeovers-4 was replaced, to expect the refusal.
