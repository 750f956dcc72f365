# A restart shortened `min_shed_ms`

**Found** by a model that tested this release. After a stop of all nodes the restore came after 23.6 s of 30 s, and with `silent_after_ms=180000` after 9.4 s of 300 s.

**Cause.** Such a restart advances the owner time by twice the silence timeout, and the rule took the step for elapsed time. `restore_after_ms` lost as much.

**Fix.** The part of the step that the wall clocks do not confirm is added to the times of each shed and wait. After a loss, the minimum also counts from the restart, since a lost shed may just have been delivered.

**Cost.** None.

**Test.** `CommandGateTest.restartsShortenNoWait`.
