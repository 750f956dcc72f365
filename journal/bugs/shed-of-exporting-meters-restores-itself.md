# A shed that took meters below 0 W restored itself

**Found** by a model that tested 0.3.0. With default keys and a constant demand, a shed took five solar houses from 1 kW to -9 kW. The breaker cycled every 6 s. A curtailment with `shed_below` did the same.

**Cause.** The baseline had only positive contributions, and the present ones were clamped at 0. A fall of 10 kW counted as 1 kW, while the proven value had all of it.

**Fix.** Both are signed, and the sample is drawn by absolute value. A source that the baseline does not have exactly counts with its whole export, less a lower bound on its former one. That also makes the baselines of 0.3.0 safe. See [A shed and its restore](../own-restore.md#falls-below-zero).

**Cost.** A new encoding and log entry. Baselines now include the meters at and below 0 W. With 200,000 meters of which a third export, the estimate is too high by 5 to 7% of the absolute load.

**Test.** `OwnRestoreTest.aFallBelowZeroDoesNotJustifyTheRestore`, and `ShedBaselineTest.theMissingWeightIncludesFallsBelowZero` and `theReductionsOfFormat4AreLowerBounds`.
