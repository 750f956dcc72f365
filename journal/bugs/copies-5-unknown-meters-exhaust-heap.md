# copies-5: large bodies of unknown meters exhausted a small heap

**Found by** the copies tester, a model.

**How it showed.** 16 clients each posted 200,000 unknown meters to a node with 512 MiB and 400,000 meters. It exited in 5 of 8 runs.

**Cause.** A request's budgets ended with its reply, but its look-ups stayed in `SiteChannel`'s queue, which had no limit, and kept the whole request reachable.
A heap dump had 143 MiB of events of ten finished requests, and 449,000 look-ups, 121,000 at most of open requests. The longer queue made further requests time out.

**Fix.** A finished request drops its events, and its open look-ups keep only their ids. Those continue, because a resend needs their answers, for a quarter as many
ids as the router's buffer has events. The others are cancelled and leave the queue.

A `LocateBatch` never ended if one of its owner checks became unnecessary while it was queued. Cancellation would have made that common, so it is fixed too.

**Cost.** A resend repeats the cancelled look-ups. No admission limit changed.

**Test.** `AbandonedLookupTest`, of which three cases fail without the fix, and `recovery/copies_5_unknown_meters_exhaust_heap.py`.
