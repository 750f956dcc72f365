# connectors-8, known-32: an irregular history stalled its partition

Found by the connectors tester, a model. `ingest` of 10 meters with 100,000 irregular timestamps each caused elections and stalls of several seconds. The retries then got `expired` for saved readings.

**Cause.** At a source's cap of 1,024 pages, each new page scanned all pages once per compaction, and those of two other sources. A batch of 100,000 events blocked the event loop.

**Fix.** A source with n times 64 pages is scanned at one visit in n, and that visit compacts a run of pages without scanning again. On shared cores, an event of a descending
history fell from 4,469 to 1,015 ns, and one with microseconds as its sequence from 2,879 to 1,071 ns. A constant step takes about 400 ns.

That did not suffice: 3 of 8 runs on shared cores failed, with stalls of up to 2.3 s and about 50,000 saved readings reported as `expired`. So `SendWindow` also limits a batch above
2,048 events to 128 per source, on average. The longest stall of five runs was then 1.4 s. Elections still occur on those cores, also in the control.

**Second cause.** After a change of owner, the client resends its unanswered batches. A source at its cap had already dropped their steps, and only its last 767 events had digests.
The others got `expired`, although they were saved. The same happened to short histories once the partition's budget was exceeded, and in [brokers-3](brokers-3-retry-of-a-history.md).

**Rejected attempt.** Sparing 350 pages at each end of a history made one resent batch a duplicate. That takes 700 of a source's 896 pages from the gaps in which a reading is really missing, which would
then be rejected. A window that fits the digests would allow 767 readings per round trip, and only 7 in a large partition.

**Second fix.** `RetryDigests` keeps the digests of the latest 5,120 events of a source that is near either limit. An event in an unknown step is a duplicate if its digest is there; no other outcome changes.
`SendWindow` limits each source's unanswered events to 4,096, also in batches with many other sources.

**Limit.** A resend can still get `expired` after 10 minutes, after 5,120 later events of its source, as with parallel uploads of one meter, or after up to 524,288 later digests in its partition.

**Cost.** Up to 4 MiB of digests per partition, plus their objects, and about 6 B per digest in a snapshot. The history of one source is sent at 4,096 events per round trip, as backfill is.

**Tests.** `BoundedWorkTest.workPerEventStaysSmallAtTheCapOfPages`, `HistoryRetryTest`, `IrregularHistoryTest`, `RouterBufferTest.sendsTheHistoryOfOneSourceInSmallBatchesAndOtherEventsInLargeOnes`
and `limitsTheUnansweredEventsOfASourceAmongOthers`. `connectors/ingest_history_stalls_partition.py --pause` passes, with 8,192 duplicates after two elections.
