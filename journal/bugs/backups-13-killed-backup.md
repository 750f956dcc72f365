# A killed backup blocked its repeat (backups-13)

Found by the backups tester, a model. The repeat failed with "is not an empty directory".

**Cause.** The command refused its own files.

**Fix.** A backup locks the file `incomplete` in its directory. A directory with that file unlocked and only checkpoints is cleared.

**Cost.** None.

**Tests.** `SiteLossCommandsTest`. On real processes, `recovery/backups_13_interrupted_backup.py` passes.
