# Slow searches made listings and a move time out forever, and delayed current readings

**Found by** the simulator, once its searches took time. A model that reviewed 0.3.0 saw 38 of 150 seeds miss deadlines at up to 40 ms per step, and did not trace them. All searches of a node share one thread.

| Violation | Cause | Fix |
|---|---|---|
| `UNREADABLE_HISTORY` | Up to 64 listings took turns, one segment each, so all exceeded their 3 s together. They kept running, and their retries joined them | `ListingQueue` runs two at a time, in order, and refuses one that has waited for 1.5 s |
| `FALSE_DEGRADED` | Each step of a look-up waited behind those 64 jobs, so a feed's batch was not answered within 1 s | The same: at most two precede it |
| A topology change never ends | The prefetch of a move's recent readings took over the 2 s of its request. Each retry started again from the first segment | A retry waits for the running prefetch |

No oracle or deadline was changed.

**Tests.** `SlowSearchTest`; both cases time out without their fix. Every workload of the simulator now draws a search latency.

**Cost.** A listing can wait behind two long ones, and gets 503 after 1.5 s.
