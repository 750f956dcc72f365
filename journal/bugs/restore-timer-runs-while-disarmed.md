# The restore timer ran while the rule was disarmed

**Found** by a model that tested 0.3.0. Arming a shed rule after more than `restore_after_ms` in shadow mode sent the restore at once.

**Cause.** The state kept the start of its wait.

**Fix.** The owner ends the wait of a disarmed or removed state. It starts anew when the rule is armed.

**Cost.** None.

**Test.** `CommandGateTest.theRestoreTimerDoesNotRunWhileDisarmed`.
