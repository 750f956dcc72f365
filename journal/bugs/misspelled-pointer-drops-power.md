# A misspelled pointer dropped power, and a truncated number was saved

**Found** by a model that tested 0.3.0. Readings were saved with their energy alone, and counted twice after the correction. `ingest` saved the `15` of a last line that was cut within `1500`, with a warning.

**Cause.** A missing key is no value, and a reading needs no power. A CSV number has no end mark.

**Fix.** A record without power is rejected while no record has had its key and the input has members that the mapping does not read. Rejecting every such record, as unmapped JSON does,
would refuse all energy-only meters of a mixed topic, whose sender cannot add a null. With this rule they are rejected only before the first record with power, and `optional: true` prevents that.
A misspelled pointer of an optional field cannot be told from meters that lack it, so `ingest` only names it. `ingest` rejects a last row that ends in an unquoted cell that is read.

**Cost.** A complete file without a final line break needs one. A mixed topic needs `optional: true`.

**Test.** `MappedValuesTest.rejectsRecordsWhileTheKeyOfARequiredFieldHasNeverOccurred`, `IngestFilesTest.withholdsALastValueThatMayBeTruncated`.
The optional field is open: `IngestFilesTest.aMisspelledPointerOfAnOptionalFieldSavesNoReading` is an expected failure.
