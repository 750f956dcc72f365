# Clients that reached several limits at once exhausted the heap (known-28)

**Found by** the reviewer of the journal and the documents, a model, from reading.

**Symptom.** One node with 128 MiB and 100,000 meters exited with `OutOfMemoryError` under subscriptions, reads, and bodies of 90,000
known or unknown meters. The bodies alone did so too, because they fill five shares.

**Cause.** The `HeapShare`s total 136%, were checked one by one, and left out the partitions' state.

**Fix.** Every share except those of connections and pools charges one `HeapBudget`. Its ceiling is 65% of the heap less the uncharged
occupancy, the lowest after the last eight collections, and lies between 25% (the largest share) and 40%. At the ceiling, reservations
are refused, the router's buffer shrinks, and caches are dropped within 0.5 s.

Each share keeps an eighth, so that subscriptions cannot stop ingest. Socket buffers keep their whole share, because a refusal there
closes the connection. All of that totals 96% at the highest ceiling.

**Cost.** A node that is short of heap refuses earlier and repeats look-ups. Old garbage can lower the ceiling needlessly.

**Limits.** Finished requests were still uncounted; see [copies-5](copies-5-unknown-meters-exhaust-heap.md). Charges are estimates, and the partitions' state is measured but not limited. A node whose state takes most of its heap can still exhaust it.

**Tests.** `HeapShareTest`, which fails without the ceiling. `clients/known_28_limits_exceed_heap.py`, also with `--bodies-only`, failed
before the fix and passes with it.
