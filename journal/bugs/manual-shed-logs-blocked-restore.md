# Each manual shed added a "restore, blocked" decision

**Found** by a model that tested the console of 0.3.0 in Chromium.

**Cause.** The view is usually below the restore threshold, and the rule recorded its wait for the dispatcher like a lack of data. The counts and filters already treat that wait as idle.

**Fix.** A restore with the reason `manual_restore` is not recorded. The rule's state still shows that reason.

**Test.** `DispatcherTest.aDispatchersShedAddsNoBlockedRestore`.
