# A file of changes deleted the report intervals of other transformers

**Found by** a model that tested 0.3.0 on real processes, in plain use.

**Symptom.** `topology apply --changes` with one row that re-rated a transformer deleted 18 of 21 report intervals. Those meters were listed as outages at once.

**Cause.** To save time, the planner reads only one meter of each transformer that the file does not name. The grid rebuilt every transformer's parameters from the listed meters.

**Fix.** The grid keeps the parameters of a transformer that the file does not touch. The planner checks that for any application: if a view that it has read only partly would change, it plans again from the whole topology.

**Not done.** The simulator's `--changes` files have no report intervals, so it cannot find this.

**Test.** `MeterChangeTest.aFileKeepsTheReportIntervalsOfTheTransformersThatItDoesNotName`, which also checks that the partial read is still used.
