# A move of long histories stayed frozen while the standby was down

**Found by** a model that tested the [budget for moved readings](../move-budget.md), which caused it. 0.3.0 does not have it.

**Symptom.** With the standby down, 300 meters saved 135,000 readings each, and then moved within their site. The change stayed in `DELEGATED`, the meters saved nothing, and listings of other meters got 503. The standby's return did not end it.

**Cause.** The budget limited bytes, not work. For each source the export read up to its share, then up to 131,072 rows, and discarded both. An omitted source added no bytes, so one disk job covered up to 4,096 of them.
The job outlasted the call's timeout of 2 s, and each retry queued another.

**Fix.**

- A job ends after the source with which it has read 750,000 rows, included or not. The next chunk continues there.
- A source's segments are read one at a time, newest first, until its limit is exceeded. The merge used to read a page of every segment first.
- Once a change has discarded 2,500,000 rows of a partition, an export that does not wait for the standby limits each further source to its share.
- A repeated request joins the running job, or takes the result of one that ended too late (`StateExporter.joinJob`). So a slow disk delays a move, but cannot stop it.

Splits use the same export.

**Test.** `ExportWorkTest`.

**Cost.** A move that has warned of omitted readings may omit sources that would have fitted in the pool. A row that is stored twice counts twice towards a source's row limit.
One source's work still includes its older rows in a segment that was saved partly before the selected period, since a segment cannot be searched by saved time.

**Result.** With real processes, the 300 meters move, and the probed one pauses for 1.9 s (one run).

**A test that moved nothing.** `MoveBudgetTest.aLargeMoveWithinASiteEndsWithoutTheStandby` sent no export request, because its split left both transformers in one partition. It now asserts that they are apart.
