# Ingest frames waited for seconds on a slow loop

A model found it in a local storm. Gateways waited 2.5 to 3.5 s for acknowledgements, while the owner logged under 1 s per batch. A log line in `FrameQueue` then showed waits of up to 3 s, behind 2,900 frames of 1.9 MB in all.
Every HTTP request timed out meanwhile, and came again.

**Cause.** Frames ran only in the first 50 ms after a cycle's first frame, whatever had taken that time. On a loop that gets a third of a core, other sockets and tasks had used it before the gateways' sockets were read.
The timer then ran one frame of 0.1 ms for each step of a replay or a scan.

**Fix.** Only the frames' own time counts, and a step of the timer drains for 5 ms. Backfill in a frame that has waited 200 ms is refused.

**Test.** `FrameQueueTest`. The next local storm of that size logged one wait in its window, of 253 ms. Both are single runs on a shared machine, and other changes lay between them.
