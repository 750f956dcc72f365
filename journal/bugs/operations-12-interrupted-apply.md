# A killed `topology apply` kept blocking other commands

**Found by** the operations tester, a model.

**Symptom.** `rules apply` refused a transformer that the killed file would have removed. In a later cut, the site could not change its own meters.

**Cause.** Only the next change discarded a prepared edit.

**Fix.** The command sends heartbeats while it stages. After 10 s without one, `ChangeWatchdog` starts an empty change, which takes the coordinator's lock first.
A plain timeout would have aborted every slow change.

**Cost.** A command that is paused for 10 s before its commit plans again. A cut within those 10 s leaves the edit in doubt until the heal.

**Tests.** `StalledChangeTest.thePreparedEditOfAKilledCommandIsDiscarded` and `thePreparedEditOfAWaitingCommandIsKept`. The script passes.
