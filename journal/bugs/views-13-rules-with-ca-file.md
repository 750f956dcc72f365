# A partition refused 1,000 rules with a CA file (views-13)

**Found** by the views tester, a model. `rules apply` failed because the rules took 3.5 MB.

**Cause.** The log entry had a copy of the file for each rule.

**Fix.** It has each distinct file once.

**Cost.** The entry has further fields; those without them replay as before.

**Test.** `CommandDeliveryTest.aPartitionTakesAllItsRulesWithOneLargeCaFile` failed before the fix. The script passes on real processes.
