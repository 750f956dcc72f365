# New waits and refusals lacked a way out (takeovers-3, takeovers-4, takeovers-5)

Found by the takeovers tester, a model, in the fixes of recovery-16, recovery-6 and recovery-15.

| Id | How it showed, and why | Change |
|---|---|---|
| takeovers-3 | A cut-off site of three nodes lost power and one disk, and waited: the empty voter had not reached the standby. A forced recovery left it unverified | `cluster skip-verification` alone ends the wait, without a loss |
| takeovers-4 | No site could move to its standby while the next standby was down | `move-site --without-standby` |
| takeovers-5 | With most of its host destroyed, a site's past takeover was described as the one to be made | A repetition needs a reachable majority of each group; otherwise the command refuses |

**Open.** In takeovers-3 the site still does not resume unaided. Two non-empty disks and an empty one are also what recovery-16
leaves after a move, and no node in the site can tell the two apart. Waiting was preferred to a second owner.

**Tests.** `FormerEpochTest.anOperatorResumesACutOffSiteAfterAPowerLossWithALostDisk`, which has the expected failure,
`EpochStartTest.aMoveIsRefusedWhileTheNextStandbyIsCutOff` and `aTakeoverIsRefusedWhileAMinorityOfTheHostRuns`. The scripts are
`recovery/takeovers_3_*.py`, which still fails, to `takeovers_5_*.py`. That of takeovers-4 was replaced, to expect the refusal.
