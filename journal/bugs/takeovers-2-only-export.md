# A takeover from a backup dropped the only archived state of a moved meter

**Found by** the takeovers tester, a model.

**Symptom.** After both ends of a move were taken over from one backup, the meter was empty. The loss was reported.

**Cause.** Only the origin's catalog had the export, and its reconciliation removed the obsolete copy.

**Fix.** `ArchiveCopier` copies exports too. It omits those of a change above 4 MiB, which would evict the other sites' own; their loss is reported.

**Cost.** Each export crosses to every other site once, after its change is published, and counts in every archive's 32 MiB.

**Test.** `ReconciliationTest.aMovedMeterKeepsItsStateIfBothSitesAreTakenOverFromOneBackup`. The tester's script passes.
