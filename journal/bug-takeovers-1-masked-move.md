# A later move masked a lost one

**Found by** the takeovers tester, a model, and by the fix's author from reading.

**Symptom.** Site a lost an exchange of meters with c, and moved another meter to b while c was down. After the heal one meter had two owners and one had none, with a healthy status.

**Cause.** Only versions revealed a lost edit, and the later move had the same version.

**Fix.** After a change that skipped a site, `MaskedEdits` compares the site's summary with the changes that other sites' partitions have applied. A masked edit is reported as a loss.
It is replayed if it is independent of the later edits. Otherwise one copy of each duplicate is removed, and a meter without an owner needs the whole file, which adds it empty.

**Failed attempt.** Requiring one of two edits to be in place: no edit during a cut is. An edit now records whether it keeps its links.

**Cost.** The first change after a heal lists the archives twice. One more value of a flag in an edit.

**Tests.** `ReconciliationTest.aLostMoveWhoseVersionWasUsedAgainIsReplayed` and `aMeterThatWasMovedAgainAfterALostMove...`. The tester's script passes.
