# Backfill was refused during an ordinary move (handles-2)

**Found by** the tester of the ingest fixes, a model.

**Symptom.** A backfill writer got tens of millions of `OVERLOADED` results during a move of 11 s.

**Cause.** The fix of clients-1 refused every excess event of a frozen source, so a writer without a pace of its own lost its back
pressure.

**Fix.** Backfill blocks, within a third of the buffer. Current events of frozen sources may take three quarters.

The tester also read that a refused event left no mark. The source's next batch is now incomplete, and earlier feed tokens are
not confirmed, as after any other refusal.

**Cost.** A backfill writer waits for as long as a move is interrupted.

**Tests.** `RouterBufferTest.backfillWaitsForFrozenSources`, which fails without the fix.
