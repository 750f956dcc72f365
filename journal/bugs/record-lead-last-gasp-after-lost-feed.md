# A returning feed confirmed an outdated last gasp

**Found** in the code by the record tester, a model. In the simulator, a gateway that returned 10 s after its site caused a `restore` within the
hold of 1 s, before a meter with supply had to report.

**Cause.** Earlier last gasps were distrusted only for one silence timeout after the site's restart. A feed that was lost, for any reason, may have
demoted later readings to backfill, and its confirmation says nothing about those.

**Fix.** A known zero confirms no hold for one silence timeout after its feed is restored. At first only the owner knew that time, so a change of owner or
a move ended the wait. It is now stored with each such source. A takeover or rollback loses every feed, so the same wait covers a last gasp from a standby copy.

**Cost.** A command that needs it, with a hold under 6 s, is up to 6 s later. Two records of a tick have new numbers.

**Test.** `OldValueRuleTest.aLastGaspConfirmsNothingForASilenceTimeoutAfterItsFeedReturns` and `theWaitAfterALostFeedContinuesAtANewOwner`
failed before their fixes. `aLastGaspFromAStandbyCopyConfirmsNothingBeforeItsMeterCouldReport` covers a takeover. The script is `views/last_gasp_after_lost_feed.py`.
