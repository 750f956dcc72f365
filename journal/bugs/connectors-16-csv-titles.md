# A file with a title was refused whole (connectors-16, connectors-20)

**Found by** the connectors tester, a model.

**Symptom.** 400 for a title with commas above a malformed first row, and for exactly 200 title lines.

**Cause.** Titles were compared only with the first row. The limit on titles was off by one.

**Fix.** Titles are compared with the well-formed row that has the most numbers among the first 100.

**Cost.** None.

**Tests.** `CsvTableTest.aBadFirstRowBelowATitleAffectsNoOtherRow` and `acceptsTheMaximumNumberOfTitles`. Both fail without the
fix.
