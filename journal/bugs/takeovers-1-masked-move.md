# A later move masked a lost one

**Found by** the takeovers tester, a model, and by the fix's author from reading.

**Symptom.** Site a lost an exchange of meters with c, and moved another meter to b while c was down. After the heal one meter had two owners and one had none, with a healthy status.

**Cause.** Only versions revealed a lost edit, and the later move had the same version.

**Fix.** After a change that skipped a site, `MaskedEdits` compares the site's summary with the changes that other sites' partitions have applied. A masked edit is reported as a loss.
It is replayed if it is independent of the later edits. Otherwise `ConflictMerger` gives every actor one owner: an actor that nobody owns is restored from the archive, and a meter under an obsolete copy of a view moves to the other copy.
The first fix only removed duplicates, which lost both kinds of meter. A lost edit with the higher version is merged too if its replay would discard the later change's views.

**Failed attempt.** Requiring one of two edits to be in place: no edit during a cut is. An edit now records whether it keeps its links.

**Cost.** The first change after a heal lists the archives twice. One more value of a flag in an edit.
A merge reads the whole topology and needs every site. It does not repeat the lost removals, ratings or moves within a site.

**Tests.** `ReconciliationTest.aLostMoveWhoseVersionWasUsedAgainIsReplayed` and `aMeterThatWasMovedAgainAfterALostMove...`. `theOtherMetersOfALostChange...` and the four tests after it cover the merge. The tester's script passes.
