# A reconciliation discarded acknowledged readings without a report

**Found by** a model that read the journal.

**Symptom.** A rolled-back site that was cut off saved readings for a meter that had left it. After the heal they were gone, and the status could be healthy.

**Cause.** Only a row that another node still held revealed a rollback.

**Fix.** The reconciling edit logs a loss when it freezes an obsolete source that still accepted events, unless the partition has served nothing since its loss.
The readings cannot be refused: to the isolated site, the rollback looks like a power loss, after which it must serve.

**Cost.** A rollback is also reported if the discarded meter saved nothing after it.

**Test.** `ReconciliationTest.aRolledBackSiteReportsTheReadingsThatItsReconciliationDiscards`.
