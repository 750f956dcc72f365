# oracles: the checkers exempted more than the promises do

**Found by** a reviewer of the checks, a model, from reading.

**How it showed.** 12,000 seeds passed on code in which testers found 93 bugs. Several exemptions had been added for one seed, and covered far more.

| Check | Now |
|---|---|
| Conflicts, backfill after a reset, resets on bad clocks, and the other exemptions of the ground truth | They require the documented conditions; see identity-1 and seeds-E |
| A site's loss or move | It exempts only that site from availability. Other sites' views must not regress, and their cuts must be flagged |
| Applying the topology after a takeover | The simulator requires an empty plan for meters and transformers, unless a change was unfinished |
| A slow node | It excuses a stale interval of 0.5 s. A transfer exempts the site only if that node is its target |
| A meter that resembles a backlog | No exemption |
| `verify cluster`, a replayed reading | Its first acknowledgement is recorded and judged |
| `verify cluster`, falling counts and repeated commands | Only against state from before the takeover |
| `verify cluster`, a lost feed during a node's fault | Only in a view with an HTTP feed |
| `SmallNodeTest` | A socket may close only with 1013 |
| A rollback beside a view move or a feed's retirement | The workload `rolled-back-commands` |

**Result.** The narrower checks passed 1,500 `history` seeds, and 700 each of `site-loss` and `triggered-faults`. The new workload failed 13 of its first 300 seeds; see known-31.

**Still wide.** The total of a slow node's stale intervals is not bounded. An owner change excuses a missing feed proof in its whole site, not only its partition.
`verify cluster` repeats the last topology change after a takeover. CI runs neither the planted bugs nor the deadlines on real processes, which need idle cores.
