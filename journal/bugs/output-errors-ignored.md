# Commands exited with 0 after a failed write

**Found** by a model that tested 0.3.0. On a full disk, `history --csv` succeeded, and `events --follow` discarded events.

**Cause.** `PrintWriter` only sets a flag, which one command read.

**Fix.** `Main` checks it after every command, and the follower after each page.

**Cost.** `watch` behind `head` now exits with 1.

**Test.** `IngestFilesTest.aFailedWriteToStandardOutputEndsTheCommandWithAnError`.
