# After a restart, a restore of all views delayed sheds

**Found** by a model that tested this round's changes. Views that were never shed became overloaded after the request, and were shed after 7 to 50 s instead of 1 s.

**Cause.** A restart makes every state unknown, so the request covered every view. A rule evaluated nothing while its request waited for the spread.

**Fix.** A rule that may shed runs its hold while the request waits. Unless the view was known to be shed, the restore waits for that hold, and the shed ends the request.

**Cost.** None.

**Test.** `CommandGateTest.aRestoreOfAllViewsDelaysNoShedAfterARestart`.
