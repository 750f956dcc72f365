# `salvage --include-readded` skipped a re-added meter's sealed readings

Found by a model that tested this release's fixes, and present in 0.3.0. The salvage was complete, and the meter had 5 of its 55 readings.

**Cause.** It skipped the segments that the partition still had. A meter that is added again has a new series, and no longer reads its rows there.

**Fix.** With that option the salvage skips no segment.

**Cost.** Such a salvage sends the whole history.

**Test.** `SalvageTest.aMovedMeterGetsItsReadingsAndAReaddedOneDoesNot`.
