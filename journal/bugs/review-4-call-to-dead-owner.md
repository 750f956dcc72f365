# A call to a dead owner waited 2 s, up to three times

**Found** by a model that reviewed 0.3.0, in the simulator. One power loss during a cut-over left five regions stale for up to 5.5 s, and the change ended after up to 9.3 s instead of 1 s.

**Cause.** A node without power closes no connection. A request to a cached owner or catalog leader thus ended only at its timeout. The search for the next owner then waited for the
same node, because it failed only after every replica had answered, and asked the others once, during the election. Three classes kept a cache of their own.

**Fix.** `OwnerTracker` has the one cache of an `AdminClient`. While a request is pending it polls that node every 150 ms. While a poll has no reply it polls the other replicas, and ends the
request when one of them is the owner. A search keeps polling too. Topology changes, imports of stored readings and all calls to catalogs use it.

The first version polled all replicas of every request that took 150 ms. On loaded servers most requests between sites take that long, so it would have multiplied their frames by five.
Asking the node itself first costs one frame, and 150 ms more if the owner was dead before the request.

**Left.** `CheckpointClient` and `RegisterExchange` keep their own caches: their searches are faster, but their requests to a cached node still wait for the timeout.

**Test.** `OwnerFailoverTest`: a call ends within 0.9 s of the power loss, which includes the election.
