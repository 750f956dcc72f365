# Moves while the site serves

**Problem.** Moving 50 transformers every 5 s made regions stale, and so did a split or a planned site move. Traces showed that the transfer of states was the small part.
Each edit replaced the partition's owner, rebuilt every view on the loop, and began with a read of every meter, planned on a node's loop.

| Cost | Decision | Rejected, by reasoning |
|---|---|---|
| A new owner refused writes and lost its links' proofs | The successor takes over the write path and the pending batches | Editing views in place: every table of the owner is indexed by view |
| Rebuilding views | Another thread builds the tables while the edit is staged. An unchanged leaf view copies its row | |
| Reading and planning | Paged reads of the views, and of only the named views' meters. Planning and encoding run on another thread | Edits as deltas: reconciliation relies on each edit's full lists |
| A split froze half a partition | One change per 2,048 sources | Batches for other moves, since views would show topologies that nobody gave |
| Reading recent readings while frozen | The origin reads them before the freeze, and adds the rest after it | |
| A planned site move discarded every reader's proof | A seed of a suspended site is no discontinuity | Seeding from a copy and a log tail, which needs a second seed format |

**Results.** Only the first row comes from an otherwise idle machine. The others are single runs on shared cores.

| | Before | After |
|---|---|---|
| `bench storm` with only moves, 600,000 meters, 12 nodes, three runs: a change after the first | 3.7 s | 2.4 s |
| Stale reads in those runs | 140,000, 170,000, 928,000 | 14,000, 125,000, 216,000: no proven gain |
| 100,000 meters, 6 nodes, no HTTP gateways: highest lag | 519 ms | 247 ms |
| 2M idle meters, 4 nodes: the task that activates an edit | 67 to 157 ms | 10 to 18 ms, once compiled |
| From the freeze to the end of that change | 1.0 s | 0.48 s |

**Missed.** A process's first change runs uncompiled, and is the slowest. Moving 100,000 meters freezes them for 0.9 s without load, about 30 µs of CPU per meter with no hot spot, and
for seconds under load. A site move suspends the site for 0.8 to 1.9 s at 1M meters, mostly until the destination has elected leaders and restored its owners. A refusal still
carries no route, because the origin does not know the destination's handle.

A split's activation takes 3.3M to 3.8M steps in `LoopTaskWorkTest`, whose limit is 3M: a third publishes the views of a follower, and a third encodes the retained exports.
Batches of 1,000 sources made that test's split take over 60 s, and were dropped.

**Gateways found a moved site late.** In the simulator, owners served 330 ms before a gateway reached them: it repeated its search every 400 ms, and pulled the map at most every 200 ms.
A node now answers a search again when its owner hint changes, and the map is pulled after 50 ms. The highest feed age of eight moves fell from 776-1,008 ms to 714-909 ms.
Dialling the destination during the suspension made it 701-902 ms, and the mean 37 ms lower.

**Two owners after a takeover.** A takeover used an old backup and a map that named a later move to an isolated site. A whole topology file then moved the same transformer elsewhere.
The site's summary claimed the lost change, so the heal found no masked edit, and both copies stayed. A plan that passes a lost edit now lowers that claim; `ConflictMergeTest`.
