# A history step was fresh although it was stale or unrecorded

**Found** by a model that tested 0.3.0. A minute without an owner for 47 s was `fresh`, and a step's `max` changed with `from_unix_ms`.

**Cause.** A step was cut at the requested range, and then compared only with the time between the first and last recorded interval.

**Fix.** Every step that overlaps the range is read in full, and needs all of its intervals. A step that is still being recorded is omitted, since `stale` would later change to `fresh`.

**Cost.** With a `step_ms` above the interval, the newest values appear only when their step ends.

**Test.** `IncompletePageTest.aStepDoesNotDependOnTheRange`.
