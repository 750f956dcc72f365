# Capturing transitions, and following moved meters

**Problem.** The recorder of 0.3.0 compared present states with recorded ones. It lost 9 to 16% of 500,000 outages of 1 s, dated a slow meter's 10 minutes as 3 s, and ignored readings behind a lost feed.
Events also stayed with the parent of their own time, so replacing a transformer cut a region's SAIDI from 4.04 to 1.22 minutes.

## Where a transition is captured

| Option | Result |
|---|---|
| Scan faster, and log a gap while the scan is behind | Not built. A last gasp and the next reading in one request stay invisible |
| Append the event in the state machine | Not built. It needs no queue, but replicas with different versions of an application's tests would number their events differently, and segments refer to those numbers |
| A queue at the owner | Not built. A failover or a rebuild of the graph loses it |
| **A queue on every replica; the owner logs it with its position** | A new owner continues the queue. Replicas may differ without harm, because only the owner's counts |

The scan remains for what no reading causes: silence, lost feeds, and the state after a move or an overflow. It runs only once the entry has every queued capture.

A queue does not move with an actor, because exported states must not depend on the replica. [An export waits](bugs/short-outage-before-freeze.md) until its captures are logged.

## The cost per reading

The loop for common readings tests each source before and after its reading, and ends if either test passes. `ApplyBenchmark counter 50000 plain`, alternately, on three shared cores; ns per reading for apply and publish:

| Version | With the tests | Without |
|---|---|---|
| The test in a helper method of the loop's class | 149, 112, 154 | 116, 107, 103 |
| The test in the loop | 146, 145, 149 | 107, 108, 119 |
| Also with its lambda class forced inline | 119, 114, 114 | 117, 116, 119 |

The first guess, that a monomorphic call is free, was wrong twice. `jvm.options` forbids inlining any method of the loop's class, and the lambda was "already compiled into a big method".
Another application with a `sourceTest` that the compiler does not inline pays about 35 ns per event.

## Attribution

| Option | Result |
|---|---|
| Put the ancestors' keys into each event | Not built. It keeps a region's sum, but a moved meter's outages and `meter_count` would still belong to different views |
| Put every meter's key into the scope | Not built: 16 MB per request for 2M meters |
| **Keep only the exceptions** | A moved source carries its former parents, and a partition keeps the views that left it. A scope gets a key only for a source that has crossed its border |

Unknown time is logged per transformer and partition, so it stays with those. Following each meter would need an event per meter for each lost feed.
