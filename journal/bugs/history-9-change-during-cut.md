# A change during a cut was never archived in the other sites

**Found by** the history tester, a model.

**Symptom.** A takeover from a backup removed a meter that had been added during an earlier, healed cut.

**Cause.** Edits were archived only in the sites that were reachable at the commit.

**Fix.** `ArchiveCopier` copies the edits that a catalog lacks whenever another site's topology version or epoch changes. That also refills a catalog that was restored from an older copy.
Copying inside the relinking change was rejected: it would delay the heal, and miss a site that is cut off just before a commit.

**Cost.** Two listings per pair of sites and change, off the change's path. A site that is destroyed between the heal and the copy still loses the edit, and reports that.

**Test.** `ReconciliationTest.aChangeDuringACutIsArchivedAfterTheHeal`. `history/healed_change_lost_in_takeover.py` passes.
