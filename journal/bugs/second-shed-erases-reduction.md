# A second shed erased the first one's reduction

**Found** by a model that tested this round's changes. A breaker took 80 kW. After a restart or a takeover the view was overloaded again, and the rule shed a second time, without effect.
At a demand of 270 kW it then restored with a proven value of 190 kW, although it sheds above 250 kW. A rejected restore and an unconfirmed shed led to the same.

**Cause.** The second shed recorded weights that already lacked the 80 kW. A merge kept the higher weight of each source and no reduction. After a loss of history, the second record replaced the lost one.

**Fix.** `ShedBaseline.mergeWith` adds each earlier reduction to the later weight, and keeps it as a lower bound. The higher of the two reductions would suffice for a breaker, but not for a receiver that sheds in stages.
In a sample, the bound is scaled so that the total stays. A record that may lack a shed is not used at all until a restore is confirmed (`RuleState.getCompleteBaseline`).

**Cost.** If the restore between two sheds was executed but not confirmed, the reduction counts twice, and the timer restores instead of a value. So it does for the first shed after a takeover, unless `rules confirm` came first.

**Left.** Old disks that lack a whole shed look like any restart. Distrusting the first record after each restart would prolong ordinary sheds by `restore_after_ms`, so that record counts.
The closed-loop workload has two levels of demand, and this bug needs three.

**Test.** `RepeatedShedTest`.
