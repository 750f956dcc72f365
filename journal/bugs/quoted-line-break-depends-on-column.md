# A quoted line break was rejected in some column orders

**Found** by a model that tested 0.3.0. A note of two lines right after the id made two rejected rows.

**Cause.** The note's second line had a text and a number in the required columns, and so resembled a row.

**Fix.** Only a line with all of the columns counts as a row that a stray quote may have swallowed.

**Cost.** Two adjacent lines that both lack cells, and both have a stray quote, can form one row, as in RFC 4180.

**Test.** `CsvTableTest.readsAQuotedLineBreakInAnExtraColumnAtEveryPosition`.
