# A moving meter's reading was acknowledged as a duplicate, and never stored

**Found by** three models that tested or reviewed 0.3.0. A gateway posted one body to two nodes while a transformer moved, without any fault. In one run 40 of 3,360
acknowledged readings were neither stored nor counted, and nothing was logged. It probably explains the 11 readings that the storm on 120 servers lacked; that is an inference.

**Cause.** The owner gives verdicts before their entries are applied. A frozen meter's first copy got `NEW`, and the apply step refused it. The second copy, judged in between, was a duplicate of
the first. The refusal withdrew such verdicts, but only in the batches that waited for a log entry. A batch without a new event that waited for a look-up was not among them.

**Fix.** A duplicate or a conflict now keeps the position of its original. `Submission.completePart` turns it into `retry` unless that entry has stored the row. Results start as `retry`,
and only an applied entry makes one `saved`. The withdrawal is deleted. The same check covers a removed source and a full feed table.

| Option | Verdict |
|---|---|
| Check the freeze in each verdict | Only narrows the race: the freeze can be proposed and not yet applied |
| Queue every batch behind the last proposal before its look-up | Correct, and landed first. It costs a log entry per such batch, and stays a correction after the fact |
| **Check the original where the batch is answered** | Chosen. Duplicates of stored readings no longer get a needless `retry` beside a refusal |

**Tests.** `FrozenDuplicateTest` (`reading_count` was 2 of 3 with a look-up of 60 ms) and `VerdictOrderTest.onlyTheComparisonsWithARefusedReadingGetARetry`. The simulator had missed it because
its look-ups took no time; it now catches the planted bug `duplicate_of_refused_reading`.

**Cost.** None for a new reading. A duplicate of an unapplied reading decodes that row once more.
