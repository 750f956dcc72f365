# A newer version's setting kept old nodes from starting (backups-8)

**Found by** the backups tester, a model.

**Symptom.** `cluster set` accepted a key that only one site's version knew. The other site's nodes then exited at their next
start.

**Cause.** Only the catalog's leader validates a setting, and a starting node let the application's refusal escape.

**Fix.** An application setting is refused while the reachable nodes differ in their version. Across a cut that cannot be known,
so a node also starts with such a setting, and its partitions keep their own.

**Cost.** The command waits for the status of every node, or its timeout.

**Tests.** `ApplicationUpgradeTest.settingThatOnlyOneVersionKnowsIsRefused` and `nodeStartsDespiteASettingThatItsVersionRefuses`.
Both fail without the fix.
