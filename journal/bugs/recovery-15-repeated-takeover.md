# A committed takeover could not be repeated (recovery-15, history-11)

Found by the recovery and history testers, both models. The command told the operator to stop the healthy host, and never printed the replay
time.

**Cause.** It planned a second takeover of the hosted site.

**Fix.** If the site runs where a takeover placed it, the command waits for its owners and prints that epoch's time.

**Cost.** None.

**Tests.** `EpochStartTest.aTakeoverThatIsRepeatedAfterItsCommitReportsTheSameTime`. On real processes, `recovery/repeat_takeover.py`
passes.
