# The status was healthy while every armed rule was suspended

**Found** by the followups tester, a model. After `cluster restore`, `cluster status --check` passed although no rule could send a command.

**Cause.** Only `rules list` showed `restored_from_backup`.

**Fix.** Each owner reports its number of suspended rules, and the status lists them as a problem that `rules apply` ends. It is no wait reason of
the replica, because the balancer would take that replica for failed.

**Cost.** A trial restore with armed rules is not healthy until a rule file is applied. A node's status has a further field.

**Test.** `CommandDeliveryTest.aRestoredRuleSendsNothingUntilItIsAppliedAgain` failed before the fix.
