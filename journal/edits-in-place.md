# Topology edits in place

**Problem.** Moving 10 of 2M meters took 8 s and left regions stale for over 1 s (`bench topology`). The command read every source,
each affected partition replaced its owner and all its links, and a region was stale from the first changed input to the last.

| Cost | Decision | Rejected |
|---|---|---|
| Reading and planning | Ask all partitions for the listed meters and the views above them, and run the same planner on that part | A second planner, which would repeat the rules for versions and digests |
| Rebuilding | An edit that keeps views and links is a delta, applied by the serving owner | Adding and removing views in place: every table of the owner is indexed by view |
| Mixed rows | The owner withholds them for 0.7 s, so readers and rules keep the last consistent row and its proof | Buffering new input rows until all agree, which does not cover a view's own sources |
| Round trips between sites | Independent steps run together, and requests wait for a phase | Polling |

**Wrong guesses.** Transfers first took 600 ms in the simulator, because waiting requests were checked only at their timeout. An edit
no longer pauses a hold, so one sample spanned the edit, had a removed meter subtracted twice, and delayed a command by 1.1 s.

**Results**, with 4 nodes on 8 cores and one run each. The median of 20 changes of 10 meters was 2.25 s with the late check, and 1.14 s
without. Traces then showed 400 ms for each of two catalog updates. Remembering leaders and owners, updating without a read, and not
catching followers up for steps that touch no row gave 0.83 s together; they were not timed separately. No read was stale in any of these.

Moving 100,000 meters still leaves regions stale for 3.5 to 10 s. Transfers between sites take 3 s, as one export and one log entry for
each pair of partitions, all through the coordinator. The sites then activate seconds apart. Slower retries of frozen sources did not
help measurably.

One leader per site made that worse: 6.7 to 11.8 s stale on a busy machine, and about 33 s on 24 two-core machines. Traces showed three
causes. A node activated all its partitions in one cycle of 240 to 590 ms, and lost elections. Each map change restarted every frozen
source's look-up in every site. And exports, imports and retries all ran on the one loop that also serves the load. 004caefa paces
activations and retries without a look-up; its gain was not measured by itself. The third cause remains.

Applying a large change as a series of small ones was rejected. Views would show topologies that the operator never gave, such as a
transformer with both its old and its new meters, and a rule could shed on that.

**Rollback.** A site that loses a change owns the actors that it gave away again. Views that link both topologies stay stale, but the
planner assumed one owner for each actor: it never converged for a meter, and built an invalid edit for a transformer. A preliminary
plan now removes the copies under the lower topology version.

**A region lost a reading for one version** (history seed 75683242 on 117a1b71). A transformer moved between two substations of the region.
The new substation's site activated first, and proved a row with reading 31, while the former substation still passed on reading 32. The region's
own links were unchanged, so it needed no proof, and accepted the older row. Partial aggregates were suspected, wrongly. The planner now marks
every ancestor of a view with changed inputs as unproven. That rebuilds their partitions, at a cost that was not measured; moves of meters stay in place.
