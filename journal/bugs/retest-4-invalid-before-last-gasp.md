# An invalid reading before a last gasp held its meter (retest-4)

**Found** by the retest tester, a model, in this round's fix. One request had an invalid reading and then a last gasp, and the meter stayed
held.

**Cause.** Rejection notices follow the valid events, so only their timestamps gave the order.

**Fix.** A later valid event of the same source in the request removes the notice.

**Cost.** None.

**Test.** `RejectionNoticeTest` failed before the fix.
