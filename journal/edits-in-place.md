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

**Rollback.** A site that loses a change owns the actors that it gave away again. Views that link both topologies stay stale, but the
planner assumed one owner for each actor: it never converged for a meter, and built an invalid edit for a transformer. A preliminary
plan now removes the copies under the lower topology version.
