# A trial restore sent commands to the real webhooks (known-87)

**Found** in the documentation, by a model that listed the recorded limits. A restored cluster resent pending commands and decided new ones.

**Cause.** A rule did not record for which cluster it was armed.

**Fix.** `rules apply` stores the cluster id with each rule, and the id moves with it. An armed rule with another id than the map's decides
and sends nothing. It is blocked with the reason `restored_from_backup`, and `cluster restore` says so. Applying it again supersedes the
backup's pending command. A rule of an earlier format belongs to the cluster in its partition's settings.

**Cost.** A real restore needs `rules apply` too. So may a cluster that an earlier release restored, once after the upgrade. 8 bytes per
stored rule.

**Test.** `CommandDeliveryTest.aRestoredRuleSendsNothingUntilItIsAppliedAgain` failed before the fix.
