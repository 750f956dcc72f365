# One late reading of a moved meter was resent 100 times a second, and blocked its current ones

**Found by** a model that reviewed 0.3.0, in the simulator. While the meter's import was pending, one reading caused 1,000 attempts and 3,000 searches in 10 s, and a current reading stayed unsaved.

**Cause.** The router treated every retryable result as a move: it dropped the route and searched every site, without a delay. After 600 ms it queued the meter's later readings behind the refused one.

**Fix.** An event that gets `OVERLOADED` on a current route waits in its lane's `RefusedEvents`, for half of its age, between 20 and 640 ms, and for 20 µs per waiting event. The route stays, and later events pass.
The event still holds back its feed in that partition, since it may be a current reading with a restarted counter. A topology change resends it at once.

A model that tested 0.3.0 suspected a second cause of such refusals, which the test confirms: after one timestamp in the future, or too high a generation, a meter's bounds matched every later reading.
The pending range of such a meter now names its timestamps from the start, and not only after the first step. A first attempt excluded timestamps long after the range's saved time instead.
That was wrong, since the deleted ranges that come with the last step can be newer than the rows that remain.

**Not fixed.** If the origin has *expired* a reading with a future timestamp, its deleted ranges cover the present. Such a meter with a restarted counter then gets `retry` until its import ends.

**Test.** `PendingImportRetryTest`: at most 20 attempts and no search in 10 s.

**Cost.** A refused reading is saved up to 0.64 s after its import ends. If such readings fill half of the free buffer, backfill waits, and current ones return to the caller as `OVERLOADED`.
