# identity-2: a backlog was rejected after a clock correction

Found by an acceptance check, a model. A clock that was 10 s fast was corrected during a gateway's outage. 3 of 8 backfilled readings got `sequence_conflict`.

**Cause.** A lower sequence with a later timestamp was always taken for a current reading of a reset counter. The same held for a lower generation.

**Fix.** Backfill is never a current reading, so it is saved wherever its identity is unused. An undeclared backlog is saved while each reading directly follows a late one.

**Indistinguishable histories.** A backfilled reading with a later timestamp can precede a clock correction, or follow a wrap of the counter: it is counted and
not shown. A single undeclared one can be late or current: it is a conflict, and is saved when resent as backfill.

**Cost.** A wrapped counter that is only ever sent as backfill is not reported until it reaches a used sequence.

**Tests.** `EventIdentityTest.savesTheBacklogOfAClockThatWasCorrectedInTheOutage`, `savesBackfillOfAReplacedDeviceWhoseClockWasFast`.
`identity/backlog_after_clock_correction.py` passes, also with `--undeclared`.
