# handles-4: a later CSV header with one known name was taken for a row

**Found by** the handles tester, a model, as a lead from reading.

**How it showed.** In concatenated files, a header such as `meter_id,time,volts,watts` was rejected as one bad row. The rows below it
were read in the first header's order, so a voltage was saved as a power.

**Cause.** `LaterHeaders` required two known names.

**Fix.** One name suffices in a line without a digit, once a row had a digit. The rows below are rejected with the columns that the header
lacks. A line without any known name stays one rejected row: it cannot be told from a line of units or a title.

**Cost.** One more comparison per character; not measured.

**Test.** `CsvTableTest.rejectsTheRowsBelowALaterHeaderWithOneKnownName`, which fails without the fix.
