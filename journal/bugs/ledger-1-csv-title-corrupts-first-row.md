# ledger-1: below a title, a CSV file's first row was read from later input

**Found by** the ledger tester, a model, in a load run.

**How it showed.** With a title above the header, the first reading was rejected with text from another row, in 59 of 60 bodies. In the other it got 200, and was saved for another meter. Topology files have the same reader.

**Cause.** The first row's cells are ranges of the line buffer. The check of the titles then looked at 100 later lines, which refilled that buffer. The tests' files with titles had two rows.

**Fix.** `LineReader` never overwrites the current line in a look-ahead: it refills a new array.

**Cost.** One allocation per 4,096 characters of look-ahead.

**Test.** `CsvTableTest.aTitleChangesNoRowWhereverTheBufferEnds`, and `connectors/ledger_1_csv_title_corrupts_first_row.py`.
