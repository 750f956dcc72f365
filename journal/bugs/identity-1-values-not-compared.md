# identity-1, known-75, known-76: other values were acknowledged as duplicates

Found by an acceptance check, a model. A meter without sequences whose clock had stopped sent 100, 2,000 and 3,000 W. The last two got 200 as
duplicates. So did a counter that was reset on a stopped or boot-relative clock. After a clock without a counter stepped back, its readings were saved as late and never shown.

**Cause.** The owner kept sequences and bounds on timestamps, and nothing of the values. It also judged each event alone.

**Fix.** `RecentEvents` keeps digests of each source's latest and first events, and `ResendClassifier` alone decides a used identity: duplicate, conflict if it
provably differs, `expired` if a new reading would look the same. A shown reading from before the upgrade has no digest, and is compared with the row.
`LateSeries` recognizes unshown readings that arrive at the pace of their timestamps, and rejects them from the third on.

**Failed attempts.** The pace alone rejected a valid backlog that a gateway drains one reading per interval. Readings that fill a gap no longer count. Answering `expired` for every
resend of a stopped clock beyond its digests failed a retry of 65,000 readings after a failover.

**Indistinguishable histories.**

| One history | The other | Outcome |
|---|---|---|
| Two readings from before the meter's first one are delayed | The clock stepped back | Saved, not shown |
| A stopped clock resends reading 300 of 3,000 after ten silent minutes | It was reset, and 1 to 299 were lost | `expired` |
| A running clock resends a reading that is older than its digests | It corrects that reading's values, or repeats an hour on the same grid | Duplicate, since a file that is sent twice must be one. A repeated hour is `expired` from its third reading |

Two cases of these rows have since been decided. A reading that is exactly an hour before the one that is due is rejected at once, because daylight saving time is the usual cause of a step.
After two readings with provably other values, the following ones without a digest are `expired`, so the middle of a changed file is no longer acknowledged if its start has digests.

The last row remains a loss. An owner with b bits of state per meter has equal states for two histories of more than b readings that differ in a value. A request that resends
the one history corrects the other, and gets the same answer. Answering `expired` without a digest was tried: 36 tests failed, among them a file that is sent twice, and a replay of
over 7 readings in a large partition. Doing so only for a resend that is no backfill and follows no duplicate failed 30 other tests, because every replay starts with one.
Rejecting the first reading after any step back was tried too. It rejected two valid backlogs: one from before the meter's first reading, and one at its original pace.

`IndistinguishableHistoriesTest.comparesValuesUntilTheStateNoLongerDependsOnThem` shows that the bound is tight: two histories that differ in reading 500 have equal snapshots
767 readings later, when reading 501 is still compared. A checksum over many readings decides none that is resent alone. Keeping every digest takes 3 B per reading, or 259 GB
a day for each copy at 1M readings/s. `countsAReadingAfterAStepBackOrFromBeforeTheFirstOne` runs both histories of the first row: the readings are counted, and do not delay the meter's silence.

**Cost.** 72 B of memory and about 35 B of snapshot per meter, and up to 8 MiB per partition for each of two tables. Events have a new log entry type, and the sequence state version 3.
`ApplyBenchmark` with batches of 500, two runs each on shared, busy cores: counters took 428 and 402 ns before, and 462 and 637 ns after; timestamps 328 and 343, then 603 and 512.
With all fixes of this release, mostly this one, 2M meters cost (medians of 3): a backup 124 MB instead of 44, cross-site traffic 133 Mbit/s instead of 57, a standby lag of up to
13.5 s instead of 11.9, 573 MiB per node instead of 437, an acknowledgement p99 of 35.6 ms instead of 23.5, and 2.9 cores instead of 2.6.
A resend of a stopped or boot-relative clock's reading from before the upgrade gets `expired`.

**Tests.** `EventIdentityTest`, `ResendTest`. `identity/constant_timestamp.py` passes.
