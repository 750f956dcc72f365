# A split activated a canary's version (backups-7, handles-1)

**Found by** the backups tester and the tester of the ingest fixes, both models.

**Symptom.** With one canary running, `cluster split` made its version active in the new partition. Its defects changed true
values, and withdrawing it stopped the partition if it had appended a field. Since the fix of operations-6, the other replicas
also adopted its checkpoints, which made that loss permanent.

**Cause.** A definition got the version of its first leader, and the schemas of the node that the command had asked.

**Fix.** The command reads the active version and the logged settings from an existing partition of the site, and puts both into
the definition.

**Cost.** One more call per creation.

**Tests.** `ApplicationUpgradeTest.newPartitionGetsTheActiveVersion`, which fails without the fix.
