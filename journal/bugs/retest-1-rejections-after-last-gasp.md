# retest-1, retest-2: the wrong rejections ended a known zero

Found by the retest tester, a model. An unchanged retry from a boot-relative clock got `expired`, held the last gasps and blocked a `shed`. Current readings of a
clock that had stepped back were rejected too, left the last gasps known zeros, and allowed a `restore`. Both were regressions.

**Cause.** One timestamp decided whether a rejected reading was newer than the last gasp.

**Fix.** Expired readings now count toward a current series, and any rejection in such a series ends the known zero. An older expired reading alone does not.

That takes until the meter's third request, so a shorter hold still passed. The partition now also stores the time of each event that may follow a known
zero: one that is rejected or late, or backfill with a higher sequence. For one silence timeout after it, the known zero confirms no hold.

**Cost.** A rejected resend delays a command that needs the last gasp by up to 6 s, and continual ones keep it waiting. A clock record has 8 more bytes.

**Test.** `OldValueRuleTest.aReadingThatMayFollowALastGaspDefersACommand`, which failed before the second fix, and
`HeldSourceTest.expiredReadingsEndAKnownZeroOnlyAtThePaceOfCurrentOnes`. The scripts are `views/retest_1_*.py` and `views/retest_2_*.py`.
