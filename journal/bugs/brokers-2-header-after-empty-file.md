# brokers-2: a CSV header directly below another was taken for a row

**Found by** the brokers tester, a model.

**How it showed.** After a file without rows, `meter_id,time,volts,watts` was one rejected row, and a voltage below it was saved as a power.

**Cause.** The fix of handles-4 required an earlier row with a digit.

**Fix.** One known name also suffices in the first line below the header.

**Cost.** A second line of labels with one known name now rejects the rows below it, with the missing columns.

**Test.** `CsvTableTest.recognizesAHeaderWithOneKnownNameAfterAFileWithoutRows`, and `connectors/brokers_2_csv_header_after_empty_file.py`.
