# Invalid readings left a last gasp a known zero (commands-1)

**Found** by the commands tester, a model, in this round's fix. Rebooted meters got `invalid_field`, and the rule sent `restore` on 0 W.

**Cause.** The node that parses a request rejected them, so the owner never learned of them.

**Fix.** For a feed's current events, that node sends the owner a `RejectionNotice`: an event that the owner rejects too.

**Cost.** One logged event for each of a request's first 10,000 invalid events. A notice that cannot reach its owner is not repeated.

**Test.** The script failed before the fix and passes on real processes. `RejectionNoticeTest` and
`OldValueRuleTest.aRejectedReadingEndsAKnownZero` cover the two halves.
