# Voters that a99bac65 had demoted lacked the protection of storage-2

The peers tester, a model, read it in the code. Three restarted voters could elect an owner although the other two had been force-recovered.

**Cause.** a99bac65 stored learners and demoted voters with the same role code.

**Fix.** That code reads as a former voter if a leader has heard from the member. Learners have a new code.

**Cost.** As after a power loss, a site of five needs four nodes after the upgrade. A replica that was being added at the stop counts too.

**Test.** `ConfigurationTest` checks the codes, and `ForcedRecoveryTest.restartedVotersElectNobodyWithoutADemotedOne` the rule. It has no script.
