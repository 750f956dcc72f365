# A move hid an expired command (platform-7)

**Found** by the platform tester, a model. After a rule's view moved, `undelivered_action` was null although its last command had expired.

**Cause.** It was derived from the audit log, which does not move and keeps only 4,000 decisions.

**Fix.** The rule's state has the expired action.

**Cost.** One byte per stored rule.

**Test.** `CommandDeliveryTest.anExpiredCommandStaysUndeliveredAfterItsViewMoves` failed before the fix.
