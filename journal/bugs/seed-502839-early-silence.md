# A last gasp after a clock step made its meter silent too early (seed 502839)

Found by the ground-truth simulation. A meter was counted as silent 4.7 s after its last current reading, with a timeout of 6 s.

**Cause.** The fix of [record-7](record-7-delayed-last-gasp.md) made a meter silent at a last gasp that is not current. After a step back of its clock, that needs no delay.

**Fix.** Only the timeout makes it silent, as already for a backfilled last gasp.

**Cost.** None.

**Test.** `HeldSourceTest.lastGaspAfterAStepBackIsSilentOnlyAfterTheTimeout`.
