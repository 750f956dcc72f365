# A resume without a history took an equal version for the same row (known-83)

**Found by** the reader of the records, a model.

**Symptom.** A WebSocket client that resumed without `history_id` after a rollback could get proofs for a row of the lost history.
It was documented, and not seen in a run.

**Cause.** The publisher sent no row for an equal version.

**Fix.** It sends the row again. Withholding the proof instead was rejected: an idle view would stay stale after every reconnect
of such a client.

Versions of separate HTTP reads at different nodes can still go back. They are not one link, and `min_version` orders them.

**Cost.** One row per such resume.

**Tests.** `HttpApiTest.aResumeWithoutAHistoryGetsTheRowOfAnEqualVersion`, which fails without the fix.
