# Compact dates and Unix seconds were saved as times in the 1970s

**Found** by a model that tested 0.3.0. `202501091300` was saved as 1976-06-01.

**Cause.** An entry without `unit` took any number for milliseconds.

**Fix.** Such an entry takes only 13 digits, the years 2001 to 2286. That excludes dates of 8, 12 and 14 digits, seconds and microseconds. A field without an entry is unchanged,
because a clock may count from a boot.

**Cost.** A mapped clock that counts from a boot needs `unit: ms`.

**Test.** `MappedValuesTest.refusesANumericTimeOfUnknownUnit`.
