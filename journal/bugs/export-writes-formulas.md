# An export wrote ids as formulas

**Found** by a model that tested 0.3.0. `=T1+Q2` and `+4930123` were bare cells.

**Cause.** The writer only quoted for CSV.

**Fix.** It prefixes an apostrophe, which the topology readers remove. An id that already looks escaped gets another, so every id survives. No spreadsheet program was run.

**Cost.** Other readers of the export see the apostrophe. An id such as `'=1` needs a second one in a file.

**Test.** `TopologyTextTest.exportsNoFormulaAndReadsTheSameIdsBack`.
