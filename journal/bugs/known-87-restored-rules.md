# A trial restore sent commands to the real webhooks (known-87)

**Found** in the documentation, by a model that listed the recorded limits. A restored cluster resent pending commands and decided new ones.

**Cause.** A rule did not record for which cluster it was armed.

**Fix.** `rules apply` stores the cluster id with each rule, and the id moves with it. An armed rule with another id than the map's decides
and sends nothing. It is blocked with the reason `restored_from_backup`, and `cluster restore` says so. Applying it again supersedes the
backup's pending command. A restore gives a rule of an earlier format the backup's id.

**Cost.** A real restore needs `rules apply` too. 8 bytes per
stored rule.

**Test.** `CommandDeliveryTest.aRestoredRuleSendsNothingUntilItIsAppliedAgain` failed before the fix.
