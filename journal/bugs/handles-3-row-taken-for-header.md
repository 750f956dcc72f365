# A CSV row was taken for a header (handles-3)

**Found by** the tester of the ingest fixes, a model.

**Symptom.** Concatenating a file without a final line break dropped its last reading without an error. A row with column names in
two extra cells rejected all later rows.

**Cause.** The fix of connectors-12 took any record with two column names for a header.

**Fix.** A well-formed row without a name in a known column is a row. A record that starts with values is an error; so are the
later rows, unless it ends in the present header.

**Cost.** None.

**Tests.** `CsvTableTest.reportsARowThatEndsInTheNextFilesHeader` and `columnNamesInExtraCellsMakeNoHeader`. Both fail without the
fix.
