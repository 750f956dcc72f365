# A second move dropped readings if the first site's clock was ahead

**Found by** a model that tested 0.3.0, with one site's clock 8 s ahead. A reading that the meter had saved just after its first move was gone after the second, without a warning, and its resend was counted again.

**Cause.** While the standby may lack a meter's import, its next export names the former partitions and includes the rest. "The rest" was every row after a saved time that the *former* site had chosen.
Rows that this partition saved below that time were in neither.

**Fix.** An arrival records its first batch number, and a seal its last. The export includes every row of the batches from the arrival on, whatever their saved times. Imported segments have no batch numbers, and are exactly what the former partitions have.

Reading for the same mistake found three more:

- The time of a freeze did not cover the saved times that a pending import could still bring.
- A seal that was in flight at an arrival counted as covering the arrival's batch.
- After a long import, the export named no seal, so a takeover of the partition in between lost the last steps although the first partition had them. It now names the former partitions too, for up to three of them.

**Test.** `RepeatedMoveTest.aSecondMoveKeepsAReadingThatWasSavedBeforeTheFirstSitesTime`.

**Cost.** One varint per seal and arrival in a snapshot of format 5. A meter that moves again within about 40 s of the last step of a long import is copied from both partitions.
