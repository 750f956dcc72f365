# retest-1, retest-2: the wrong rejections ended a known zero

Found by the retest tester, a model. An unchanged retry from a boot-relative clock got `expired`, held the last gasps and blocked a `shed`. Current readings of a
clock that had stepped back were rejected too, left the last gasps known zeros, and allowed a `restore`. Both were regressions.

**Cause.** One timestamp decided whether a rejected reading was newer than the last gasp.

**Fix.** Expired readings now count toward a current series, and any rejection in such a series ends the known zero. An older expired reading alone does not.

**Cost.** That takes until the meter's third request, so a shorter hold can still pass.

**Test.** `HeldSourceTest.expiredReadingsEndAKnownZeroOnlyAtThePaceOfCurrentOnes`. The scripts are `views/retest_1_*.py` and `views/retest_2_*.py`.
