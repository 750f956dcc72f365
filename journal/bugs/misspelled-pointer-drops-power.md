# A misspelled pointer dropped power, and a truncated number was saved

**Found** by a model that tested 0.3.0. Readings were saved with their energy alone, and counted twice after the correction. `ingest` saved the `15` of a last line that was cut within `1500`, with a warning.

**Cause.** A missing key is no value, and a reading needs no power. A CSV number has no end mark.

**Fix.** A record without power is rejected while no record has had its key and the input has members that the mapping does not read. Rejecting every such record, as unmapped JSON does,
would refuse all energy-only meters of a mixed topic, whose sender cannot add a null. With this rule they are rejected only before the first record with power, and `optional: true` prevents that.
`ingest` rejects a last row that ends in an unquoted cell that is read.

**Optional fields** follow the same rule only if the object has an unread key that resembles the mapped one (`Misspellings`). With any unread key, each restart of a source would reject the readings
of meters without a voltage until one with a voltage arrives, and a broker does not send them again. For the same reason, keys that differ in a phase, a digit or a unit are not similar.
A tester then found that `A+` resembled `A-`, and `V` resembled `v`, so that a correct mapping lost 20 of 20 readings. Signs and the case of a one-letter key now count.

**Sources** at first followed both rules. The connectors tester pointed out that this loses valid energy-only readings after each restart, which 0.3.0 saved: a source acknowledges what it rejects, and cannot be run again like `ingest`.
A source therefore saves the reading and logs the cause (`MappedValuesTest.acceptsABrokersMessageWithAWarningWhileAKeyHasNeverOccurred`). With a misspelled pointer it saves readings without that field until the mapping is corrected.

**Cost.** A complete file without a final line break needs one. A mixed file needs `optional: true`.

**Test.** `MappedValuesTest.rejectsRecordsWhileTheKeyOfARequiredFieldHasNeverOccurred`, `IngestFilesTest.withholdsALastValueThatMayBeTruncated`.
`MappedValuesTest.rejectsARecordWithAKeySimilarToThatOfAnOptionalField` and `IngestFilesTest.aMisspelledPointerOfAnOptionalFieldSavesNoReading` cover optional fields.

**No fix is possible** for a pointer that resembles no key: the same mapping and input are correct for a meter that lacks the field. `ingest` names the field.
`IngestFilesTest.aPointerOfAnOptionalFieldThatResemblesNoKeySavesNoReading` is the expected failure.
