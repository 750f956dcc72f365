# identity-5: resends between two corrections were expired

Found in the code by the readings tester, a model. After two readings had been sent again with other values, at any times, every true resend
between them got `expired` once its digest was gone.

**Cause.** A history kept one range around all its rejected events, so that none of those could later be a duplicate.

**Fix.** `RejectionBounds` keeps a range per series of rejections. A conflict in the last 10 minutes, an `expired` previous event, or a sign of a counter reset continues the series.

**Cost.** Up to three more ranges per history with rejections. From the fifth series on, the two oldest are merged, and resends between them are `expired`.
Dropping a range instead would acknowledge a rejected reading.

**Test.** `ResendTest.acknowledgesResendsBetweenSeparateCorrections`. There is no script.
