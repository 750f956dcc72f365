# connectors-8, known-32: an irregular history stalled its partition

Found by the connectors tester, a model. `ingest` of 10 meters with 100,000 irregular timestamps each caused elections and stalls of several seconds. The retries then got `expired` for saved readings.

**Cause.** At a source's cap of 1,024 pages, each new page scanned all pages once per compaction, and those of two other sources. A batch of 100,000 events blocked the event loop.

**Fix.** A source with n times 64 pages is scanned at one visit in n, and that visit compacts a run of pages without scanning again. On shared cores, an event of a descending
history fell from 4,469 to 1,015 ns, and one with microseconds as its sequence from 2,879 to 1,071 ns. A constant step takes about 400 ns.

**What remains.** Irregular sequences still fill the gap budget, because each step may hide a reading.

**Cost.** One counter in the snapshot.

**Test.** `BoundedWorkTest.workPerEventStaysSmallAtTheCapOfPages`. `connectors/ingest_history_stalls_partition.py` passed 2 of 3 runs on overloaded cores, and rejected no reading in any. The third stalled for 2.6 s. Elections still occurred there, also in the control.
