# Commands stored a canary's schemas (backups-5)

**Found by** the backups tester, a model.

**Symptom.** After `add-node` or `backup` through a canary that was then withdrawn, a later version's field was served under the
canary's name for it.

**Cause.** A command gets its map with the schemas of the node's own application, and stored that map.

**Fix.** Both commands replace the schemas with those that the nodes store. A map that was stored wrongly before is not repaired:
empty that node's directory and add it again.

**Cost.** One more call to the catalogs' nodes.

**Tests.** `ApplicationUpgradeTest.commandsThroughACanaryStoreNoneOfItsSchemas`, which fails without the fix.
