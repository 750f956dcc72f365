# A returning feed confirmed an outdated last gasp

**Found** in the code by the record tester, a model. In the simulator, a gateway that returned 10 s after its site caused a `restore` within the
hold of 1 s, before a meter with supply had to report.

**Cause.** Earlier last gasps were distrusted only for one silence timeout after the site's restart. A feed that was lost, for any reason, may have
demoted later readings to backfill, and its confirmation says nothing about those.

**Fix.** A known zero confirms no hold for one silence timeout after its feed is restored.

**Cost.** A command that needs it, with a hold under 6 s, is up to 6 s later. Only the owner knows that time, so a failover ends the wait.

**Test.** `OldValueRuleTest.aLastGaspConfirmsNothingForASilenceTimeoutAfterItsFeedReturns` failed before the fix.
