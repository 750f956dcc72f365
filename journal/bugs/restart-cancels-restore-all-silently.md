# A restart silently cancelled a restore of all views

**Found** by a model that tested this round's changes. The request was acknowledged, the site restarted within the spread, and 0 of 10 views were restored. Nothing recorded why.

**Cause.** The cancellation is deliberate. In one history the disks are current, and the request still waits. In another they are old copies, and the request was sent and followed by a manual shed, or cancelled by an inhibit
that has since been released. Both start from the same bytes, and in the second one the restore closes a breaker that must stay open.

**Fix.** The request is still cancelled, after a restart and after a loss of history. Each view now gets an `operator_action` event `cancel_restore`, and the manual says to repeat the request.
Keeping it until `rules confirm` was rejected: that can come weeks later, and would then switch breakers.

**Cost.** The dispatcher repeats the request.

**Test.** `CommandGateTest.aRestartLogsEachRequestedRestoreThatItCancels`.
