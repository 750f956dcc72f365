# After a rollback, a shed rule was reported as restored

**Found** by `closed-loop`, in 6 of 100 seeds with one site, which then stopped drawing that fault.

**Cause.** A state became `unknown` only if a running node had seen a later version. Old disks and a restart have the same bytes.

**Fix.** Each election without a majority of joined voters sets `RuleState.mayLackCommands`. The state is reported as `unknown`, and an overload is shed even if the last command was a shed. That applies
with a standby too, because another site holds rows of only some partitions.

| Tried | Result |
|---|---|
| The treatment of a detected loss for all states | Not built: every breaker would get a restore after each power loss, and no view could be removed |
| That treatment for shed states only | 6 tests failed: a plain restart discarded the record of the shed, so correct restores waited for `restore_after_ms`, and a pending command was superseded |
| A flag that keeps the record | Chosen. If a rollback loses both a restore and a second shed, the rule judges the second by the record of the first |

**Cost.** After a power loss, armed rules are `unknown` until they decide or an operator runs `rules confirm`, and a view that is still overloaded gets its shed again.

**Test.** `RestartedSiteRuleTest`; the planted `restart_keeps_rule_states`.
