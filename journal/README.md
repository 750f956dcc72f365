# Design journal

Each page records one decision: the problem, the options with their numbers, and what failed. Figures here belong to the
commit at which they were taken; [Performance](../docs/performance.md) has the current ones.

| Area | Page | Subject |
|---|---|---|
| Ownership | [Site-local ownership](site-local-ownership.md) | Why a partition's replicas are all in one site, and what that costs |
| | [Consensus](consensus.md) | Raft without a library, the join barrier and failover |
| | [The round rule](round-rule.md) | Two forks of the join barrier, reproduced and closed |
| | [Five voters](five-voters.md) | Five against three with immediate replacement, and what five broke |
| | [Replica sets](replica-sets.md) | One leader per set against spread leadership, and what it costs in a failover |
| | [Slow nodes](slow-nodes.md) | Why 150 ms became seconds, and telling a slow leader from a busy one |
| | [Detours](detours.md) | Forwarding connections through a third site |
| | [Version histories](version-histories.md) | One rule for every discontinuity, and the median clock |
| | [Failover](failover.md) | A timeline of the slow failovers, and their three causes |
| | [Storage](storage.md) | One log per node, and the cost of a commit |
| | [Follower stalls](follower-stalls.md) | Deferred work that fell due at once, and a plan for followers that only store |
| | [Checkpoints](checkpoints.md) | Followers that store against followers that apply: CPU, failover time and memory |
| | [Replication rounds](round-pacing.md) | Paced rounds and the choice of garbage collector |
| | [Resource limits](resource-limits.md) | Heap shares, descriptors, oversized ids and refused links |
| | [Frames](frames.md) | The fixed cost of a round: wake-ups, TLS, huge pages and an AOT cache |
| | [The log in place](log-in-place.md) | Off-heap blocks, direct I/O, one read per round, and two collapses under overload |
| | [Catalog](catalog.md) | Map distribution, look-ups, balancing and splits |
| Writing | [Ingest path](ingest-path.md) | The batch format, routing, and isolation from a cut site |
| | [Old routes](old-routes.md) | Finding a moved meter whose former owner is cut off |
| | [Exactly-once detection](sequence-tracking.md) | Which gaps in a source's sequence were kept in 0.1.0 |
| | [Event identity](event-identity.md) | Timestamps as sequences, gaps by age, and contradictions |
| | [The cost of event identity](sequence-speed.md) | Late events without decoding, fleets that change their rate, and paced backfill |
| | [JVM options](jvm-options.md) | Huge pages and compiler thresholds for the rebuilt data path |
| | [Held values](held-values.md) | Telling a delay from a wrong clock, no-data values, and the cost of losing a feed |
| | [Feeds](feeds.md) | Extending a view's age to the gateway |
| | [Queries](queries.md) | Listing outages, overloads and missing meters, and dating them |
| | [Lost feeds](lost-feeds.md) | Two times in a proof, and a status by share |
| | [Moving sources](moving-sources.md) | A transit feed holds the proof of a frozen source |
| | [Edits in place](edits-in-place.md) | Deltas on a serving owner, and withheld mixed rows |
| | [Reconciliation](reconciliation.md) | Catalogs archive changes, and a partition that lost one gets it again |
| | [Losing a site](site-loss.md) | A standby copies checkpoints, which seed the site's next epoch |
| | [First split](first-split.md) | Open: a split is slow on a saturated machine; suspending parent look-ups did not fix it |
| | [Broker sources](broker-sources.md) | What Kafka and MQTT let a feed prove |
| | [Alerts](alerts.md) | Metrics for feeds and rules, checked in Prometheus |
| | [Modules](module-layout.md) | The split by layer, and what has not moved |
| | [Pages](page-isolation.md) | Keeping listings from making regions stale |
| | [Saved files](saved-files.md) | Column names, titles, line breaks and damaged ids |
| | [Text ingest](text-ingest.md) | Scanning JSON in place, downloading routes, and pacing small batches |
| | [HTTP](http-ingest.md) | Malformed rows, the reply deadline, overload, cost per reading, pages and the slowest interfaces |
| Views | [Engine state](engine-state.md) | The view API, versions, silence and proof groups |
| | [Fallback rows](fallback-rows.md) | A transformer's last version for a new reader across a cut |
| | [Engine speed](engine-speed.md) | The roofline per reading, and each change's gain |
| | [Large batches](large-batches.md) | Batches that grow under load, sorting, call-free loops, and why followers still apply |
| | [Apply loop](apply-loop.md) | The profile at capacity, the fused loop, and why twice Flink's rate is out of reach |
| | [Owner loops](owner-loops.md) | An order instead of a rewrite, loops per type, early publication, and the memory floor |
| | [Remote inputs](view-inputs.md) | View inputs in the log or beside it, and fan-in |
| | [Region inputs](region-inputs.md) | A region that links transformers against one that links substations |
| | [Global regions](global-regions.md) | A view of each region in every site |
| | [Partial aggregates](partial-aggregates.md) | One row per partition and commit; pacing of bulk rows and fallback pages |
| | [Links](links.md) | Conflation, resume, proofs, credit and routes |
| | [Row path](row-path.md) | Pacing at the first hop, rows in columns, deltas passed on as bytes |
| | [Changed fields](changed-fields.md) | Inherited fields, a 20 ms first hop, fan-in, and why rows still cost as much |
| | [Slow subscribers](slow-subscribers.md) | How stalled subscribers delay the others, and a flaw in measuring it |
| Operation | [Rules](rules.md) | Load-shedding commands that never rest on a stale view |
| | [Confirming a hold](rule-confirmation.md) | Frozen values in a hold, pauses, and rules that move |
| | [Timing](timing.md) | What made real processes late: TLS, the JIT compiler, redials, overload and failover |
| | [Cold start](cold-start.md) | Why twelve new nodes on eight cores fall behind, and the compiler options that were tried |
| | [Security](security.md) | Certificates for nodes, tokens for clients |
| | [Topology changes](topology-changes.md) | Moving actors without a wrong fresh view |
| | [Upgrades](upgrades.md) | Changing an application's code and settings, and surviving its exceptions |
| Evidence | [Simulation](simulation.md) | The simulator's oracle |
| | [Ground truth](ground-truth.md) | Checking reads and commands against what the meters measured |
| | [Regression audit](regression-audit.md) | The test for each defect of 0.1.0, and the review of changed expectations |
| | [Promise check](promise-check.md) | The independent check on real processes, and each of its runs |
| | [Scenario check](scenario-check.md) | Checking real processes against what the meters measured |
| | [Everyday check](everyday-check.md) | Slow nodes, racks and cut pairs in both checkers, and each of their runs |
| | [Checking the rebuilt data path](rebuild-check.md) | New checks, what they found, and each decision on an oracle |
| | [Checker findings](checker-findings.md) | The bugs that the checkers found |
| | [Library audit](library-audit.md) | The code read against the contracts of its libraries |
| | [Code review](code-review.md) | The speed changes read independently, and simulated with small limits |
| | [Benchmark method](benchmark-method.md) | Measuring lag and correctness |
| | [Gains](gains.md) | Each speed commit against its parent, and those that gained nothing |
| | [Baseline](baseline.md) | The first complete version, against which later ones are measured |
| | [Release comparison](release-comparison.md) | What the correctness work cost against 0.1.0, run by run |
| | [Data path totals](data-path-totals.md) | The rebuilt path against `baseline`, 0.1.0 and Flink, and what remains |
| | [Scale runs](scale-runs.md) | 12, 120 and 1,000 machines, frame budgets, and the long run |
