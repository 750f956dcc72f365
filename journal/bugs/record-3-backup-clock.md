# A backup was dated by the command's clock alone (record-3, backups-2)

Found by the record and backups testers, both models. With a fast clock, the replay from the printed time missed readings.

**Cause.** The time came from the caller of the copy.

**Fix.** Each checkpoint comes with its voters' median clock, and the earliest clock counts. Existing backups keep their time.

**Cost.** A slow clock makes the replay longer.

**Tests.** `StandbyFaultTest.theFastClockOfACommandDoesNotAdvanceTheTimeOfItsCopy`. On real processes,
`recovery/record_3_backup_fast_clock.py` passes.
