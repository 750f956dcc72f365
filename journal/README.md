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
| | [Placement for the peak](peak-placement.md) | Spread owners, successors by load, and one connection per client |
| | [Slow nodes](slow-nodes.md) | Why 150 ms became seconds, and telling a slow leader from a busy one |
| | [Detours](detours.md) | Forwarding connections through a third site |
| | [Version histories](version-histories.md) | One rule for every discontinuity, and the median clock |
| | [Failover](failover.md) | A timeline of the slow failovers, and their three causes |
| | [Storage](storage.md) | One log per node, and the cost of a commit |
| | [Follower stalls](follower-stalls.md) | Deferred work that fell due at once, and a plan for followers that only store |
| | [Checkpoints](checkpoints.md) | Followers that store against followers that apply: CPU, failover time and memory |
| | [Warm successors](warm-successors.md) | One follower that applies, against a restore at the failover |
| | [Replication rounds](round-pacing.md) | Paced rounds and the choice of garbage collector |
| | [Resource limits](resource-limits.md) | Heap shares, descriptors, oversized ids and refused links |
| | [Frames](frames.md) | The fixed cost of a round: wake-ups, TLS, huge pages and an AOT cache |
| | [The log in place](log-in-place.md) | Off-heap blocks, direct I/O, one read per round, and two collapses under overload |
| | [Catalog](catalog.md) | Map distribution, look-ups, balancing and splits |
| | [The register](recovery-register.md) | The restart fence, ordering histories without clocks, and its model |
| | [Salvage](salvage.md) | Setting a deposed history aside with hard links |
| | [Hosts](hosts.md) | Placement by host, and the limit that no placement removes |
| Writing | [Ingest path](ingest-path.md) | The batch format, routing, and isolation from a cut site |
| | [Old routes](old-routes.md) | Finding a moved meter whose former owner is cut off |
| | [Exactly-once detection](sequence-tracking.md) | Which gaps in a source's sequence were kept in 0.1.0 |
| | [Event identity](event-identity.md) | Timestamps as sequences, gaps by age, and contradictions |
| | [The cost of event identity](sequence-speed.md) | Late events without decoding, fleets that change their rate, and paced backfill |
| | [Exact identity](exact-identity.md) | Verdicts before logging, and deviations from the model |
| | [Replicating the store](store-replication.md) | Where unsealed readings live, and when a segment counts |
| | [Sealing](store-sealing.md) | Encoding, sealing and merging segments |
| | [Look-up cost](lookup-cost.md) | The key cache, gaps below the marks, and floods |
| | [Verdict chain](verdict-chain.md) | Resends, late readings and backlogs without a look-up |
| | [Admission](admission.md) | How clients sustained an overload |
| | [History transfer](history-transfer.md) | Stored readings for standbys, backups and moved meters |
| | [Standby order](standby-order.md) | Log positions and the register instead of clocks |
| | [Standby deltas](standby-deltas.md) | Differences between encoded snapshots, and why segments dominate the traffic |
| | [History in takeovers](takeover-history.md) | Replays beside missing segments, and the slow return of a site |
| | [Retained exports](retained-exports.md) | A moved meter's state outlives its destination |
| | [JVM options](jvm-options.md) | Huge pages and compiler thresholds for the rebuilt data path |
| | [Held values](held-values.md) | Telling a delay from a wrong clock, no-data values, and the cost of losing a feed |
| | [Feeds](feeds.md) | Extending a view's age to the gateway |
| | [Queries](queries.md) | Listing outages, overloads and missing meters, and dating them |
| | [Events and samples](events-and-samples.md) | Recording outside the path of a reading, and cursors that reveal a rollback |
| | [Lost feeds](lost-feeds.md) | Two times in a proof, and a status by share |
| | [Feed instances](feed-instances.md) | Processes of one feed, pipelined gateways, and confirmations that wait for a quorum |
| | [Partial outages](partial-outages.md) | What `outages` lists, and 0 V with power |
| | [Moving sources](moving-sources.md) | A transit feed holds the proof of a frozen source |
| | [Edits in place](edits-in-place.md) | Deltas on a serving owner, and withheld mixed rows |
| | [Moves while the site serves](live-moves.md) | Owners that survive an edit, batched splits, and what still freezes |
| | [Reconciliation](reconciliation.md) | Catalogs archive changes, and a partition that lost one gets it again |
| | [Losing a site](site-loss.md) | A standby copies checkpoints, which seed the site's next epoch |
| | [First split](first-split.md) | Open: a split is slow on a saturated machine; suspending parent look-ups did not fix it |
| | [Broker sources](broker-sources.md) | What Kafka and MQTT let a feed prove |
| | [Kafka restart](kafka-restart.md) | Current records before the backlog |
| | [The broker's queue](broker-queue-bound.md) | Confirming only what an MQTT broker cannot have dropped |
| | [Alerts](alerts.md) | Metrics for feeds and rules, checked in Prometheus |
| | [Modules](module-layout.md) | The split by layer, and what has not moved |
| | [Engine packages](engine-packages.md) | Layers without cycles, and what was not divided |
| | [Pages](page-isolation.md) | Keeping listings from making regions stale |
| | [Saved files](saved-files.md) | Column names, titles, line breaks and damaged ids |
| | [Text ingest](text-ingest.md) | Scanning JSON in place, downloading routes, and pacing small batches |
| | [HTTP](http-ingest.md) | Malformed rows, the reply deadline, overload, cost per reading, pages and the slowest interfaces |
| Views | [Engine state](engine-state.md) | The view API, versions, silence and proof groups |
| | [Fallback rows](fallback-rows.md) | A transformer's last version for a new reader across a cut |
| | [Engine speed](engine-speed.md) | The roofline per reading, and each change's gain |
| | [Large batches](large-batches.md) | Batches that grow under load, sorting, call-free loops, and why followers still apply |
| | [Status sweep](status-sweep.md) | Slices in the log instead of sums per view and feed |
| | [Apply path](apply-path.md) | Ordered events, late publishing at followers, lost inlining, and why the targets are missed |
| | [Speed of release 0.3.0](release-speed.md) | The profile at capacity beside the roofline, and the gains in the store and the Kafka source |
| | [Figures of earlier builds](earlier-figures.md) | Releases 0.1.0 and 0.2.0: faults, every interface, Flink, and up to 1,000 machines |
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
| | [Confirming a hold](rule-confirmation.md) | Frozen values in a hold, pauses, rules that move, and why the store cannot replace the inference |
| | [A trial from outside](outside-trial.md) | The upgrade from 0.2.0, and silent errors in events, the console and inputs |
| | [Rules at scale](rules-at-scale.md) | Wildcards, inhibits across a cut, and the cost of 10,000 holds |
| | [Proven values](proven-values.md) | Deciding from one version of each partition |
| | [Own restores](own-restore.md) | A shed that cannot justify its own restore |
| | [Timing](timing.md) | What made real processes late: TLS, the JIT compiler, redials, overload and failover |
| | [Cold start](cold-start.md) | Why twelve new nodes on eight cores fall behind, and the compiler options that were tried |
| | [Security](security.md) | Certificates for nodes, tokens for clients |
| | [Topology changes](topology-changes.md) | Moving actors without a wrong fresh view |
| | [Upgrades](upgrades.md) | Changing an application's code and settings, and surviving its exceptions |
| Evidence | [Simulation](simulation.md) | The simulator's oracle |
| | [Ground truth](ground-truth.md) | Checking reads and commands against what the meters measured |
| | [Identity oracles](identity-oracles.md) | How exact identity is checked, and what the checks missed |
| | [Regression audit](regression-audit.md) | The test for each defect of 0.1.0, and the review of changed expectations |
| | [Promise check](promise-check.md) | The independent check on real processes, and each of its runs |
| | [Scenario check](scenario-check.md) | Checking real processes against what the meters measured |
| | [Everyday check](everyday-check.md) | Slow nodes, racks and cut pairs in both checkers, and each of their runs |
| | [Checking the rebuilt data path](rebuild-check.md) | New checks, what they found, and each decision on an oracle |
| | [Checking the changed tests](changed-test-check.md) | A verdict on each widened bound and changed test, with planted bugs |
| | [Tests changed for the storm](storm-changed-tests.md) | A second reading of each changed test, fixture and simulated fault |
| | [An independent record](independent-record.md) | Stored readings, the event log and inhibits on real processes, and the final runs of 0.3.0 |
| | [Checker findings](checker-findings.md) | The bugs that the checkers found |
| | [Library audit](library-audit.md) | The code read against the contracts of its libraries |
| | [Code review](code-review.md) | The speed changes read independently, and simulated with small limits |
| | [Sinks](sinks.md) | Kafka, OPC UA and Prometheus outputs that cannot look current when they stop |
| | [Report intervals](report-intervals.md) | 15-minute meters, and readings without power |
| | [Slow tests](test-selection.md) | What plain `mvn verify` omits, and type checks of the scripts |
| | [Benchmark method](benchmark-method.md) | Measuring lag and correctness |
| | [The storm benchmark](storm.md) | Outages, backlog, moves and failovers at once |
| | [The storm on 120 servers](fleet-storm.md) | Separate machines, and one replica set per 128,000 sources |
| | [Gains](gains.md) | Each speed commit against its parent, and those that gained nothing |
| | [Baseline](baseline.md) | The first complete version, against which later ones are measured |
| | [Release comparison](release-comparison.md) | What the correctness work cost against 0.1.0, run by run |
| | [Identity cost](identity-cost.md) | Stored readings and exact identity against 0.2.0, run by run |
| | [Data path totals](data-path-totals.md) | The rebuilt path against `baseline`, 0.1.0 and Flink, and what remains |
| | [Scale runs](scale-runs.md) | 12, 120 and 1,000 machines, frame budgets, and the long run |
| | [The cost of the fixes](correctness-cost.md) | Lag, memory, traffic and moves against a99bac65 |
| | [Unconfirmed leads](open-leads.md) | What the testers suspect, and failures that nobody has traced |
| Fixes after 0.3.0 | [Action deadlines](action-deadlines.md) | The deadline of a dispatcher's action |
| | [Captured transitions](captured-transitions.md) | Capturing transitions, and following moved meters |
| | [Command gate](command-gate.md) | One gate for commands |
| | [Current readings never expire](current-readings-never-expire.md) | Deleted ranges and current readings |
| | [Disk quotas](disk-quotas.md) | Quotas come from the catalogs, and no eviction deletes a last copy |
| | [Move budget](move-budget.md) | A budget in bytes for the readings that move with states |
| | [Sparse meters](sparse-meters.md) | Slow and energy-only meters, and order after a restart |
| | [Storm time](storm-time.md) | Where the storm's time goes on 120 servers |
| | [Undecidable commands](undecidable-commands.md) | Three limits of commands that no rule can decide |
| | [Fix cost](fix-cost.md) | What the fixes after 0.3.0 cost |
| | [Testing the fixes](testing-the-fixes.md) | The first fixes after 0.3.0 caused new bugs |
| The storm | [Storm runs](storm-runs.md) | The storm on 120 servers after each group of changes |
| | [Remaining stalls](storm-remaining-stalls.md) | What still makes the storm stale or late |
| | [Change cost](change-cost.md) | Reading and locking only what a change concerns |
| | [Relinking in place](relinking-in-place.md) | Editing a partition without a rebuild |
| | [Moved routes](moved-routes.md) | Look-ups after a topology change |
| | [Input handover](input-handover.md) | Regions through a cut-over |
| | [Moving feeds](moving-feeds.md) | Feeds and subscribers of moving meters |
| | [Late feeds](late-feeds.md) | Backlogs, look-ups and refusals |
| | [Slow machines](slow-machines.md) | Moving ownership, and damping elections |
| | [Frames at scale](frames-at-scale.md) | Dedicated relays, longer rounds, and the lag by hop |
| | [GC pauses](gc-pauses.md) | The heap of a node on two cores |
| | [Changed tests](storm-changed-tests.md) | A second reading of the tests that this work changed |
| After the storm | [An old partition](aged-partition.md) | What each operation costs with a week of readings and 400 days of events |
| | [Withholding brokers](withholding-brokers.md) | Storing batches at a broker that delivers nothing while a message is unacknowledged |
| | [The closed-loop check](closed-loop-check.md) | Commands on real processes, with a receiver that switches the load |
| | [Changed tests](changed-tests-after-the-storm.md) | A second reading of the tests that these fixes changed |
| The release 0.3.1 | [The checks](release-0.3.1.md) | What ran on the release, and what failed |
| | [Changed tests](changed-tests-before-0.3.1.md) | A second reading of the tests that the last fixes changed |

## Bugs

Each page has the finder, the symptom, the cause, the attempts and the test. The [README](../README.md#known-issues) lists those that are open.

- [audit-1](bugs/audit-1-second-election-silences-meters.md): Two quick elections made every meter silent (audit-1)
- [audit-2](bugs/audit-2-archived-meter-loses-feed.md): A meter from the change archive lost its feed
- [lead](bugs/audit-lead-null-feed-age.md): A stopped feed has no age after a move and a takeover
- [backups-3](bugs/backups-3-silence-timeout-in-hold.md): Lowering the silence timeout during a hold caused an early shed
- [backups-4](bugs/backups-4-setting-during-backup.md): A restored partition ignored `cluster set`
- [backups-5](bugs/backups-5-canary-schemas-stored.md): Commands stored a canary's schemas
- [backups-6](bugs/backups-6-repeated-restore.md): `cluster restore` reported success and restored nothing
- [backups-7](bugs/backups-7-split-activates-canary.md): A split activated a canary's version
- [backups-8](bugs/backups-8-setting-of-newer-version.md): A newer version's setting kept old nodes from starting
- [backups-9](bugs/backups-9-backup-heap.md): A backup exhausted an owner's heap
- [backups-10](bugs/backups-10-rack-majority.md): One of three racks held a majority
- [backups-13](bugs/backups-13-killed-backup.md): A killed backup blocked its repeat
- [lead](bugs/backups-lead-large-checkpoint-lag.md): The standby of a large partition lagged by over 15 s
- [lead](bugs/backups-lead-restore-heap.md): A restore refused checkpoints that a takeover accepts
- [lead](bugs/backups-lead-rules-of-two-files.md): A backup during `rules apply` had rules of both files
- [brokers-1](bugs/brokers-1-replay-of-rejected-records.md): A Kafka replay wrote records that were read between a meter's removal and its addition
- [brokers-2](bugs/brokers-2-header-after-empty-file.md): A CSV header directly below another was taken for a row
- [brokers-3](bugs/brokers-3-retry-of-a-history.md): The retry of a large HTTP history got `expired`
- [lead](bugs/brokers-lead-message-size-limit.md): A broker's size limit refused the deferred batches
- [clients-1](bugs/clients-1-blocked-events-fill-buffer.md): Blocked events took the whole buffer
- [clients-2](bugs/clients-2-second-connection.md): A Python subscription went back to lower versions
- [clients-3](bugs/clients-3-close-and-listeners.md): Closing or a throwing listener left futures and feeds behind
- [clients-4](bugs/clients-4-two-results.md): One event got two results, and a flush never ended
- [clients-6](bugs/clients-6-refused-resume.md): A refused resume discarded the copy for good
- [clients-8](bugs/clients-8-first-url.md): `connect` failed if the first URL had not joined
- [clients-9](bugs/clients-9-missing-heartbeat.md): No heartbeat while every subscribed view was missing
- [clients-12](bugs/clients-12-revoked-token.md): A revoked token kept writing and reading
- [clients-14](bugs/clients-14-valid-input-refused.md): Small chunks and a large frame were refused
- [commands-1](bugs/commands-1-invalid-after-last-gasp.md): Invalid readings left a last gasp a known zero
- [commands-2](bugs/commands-2-handover-renames-feed.md): A replaced source's last messages renamed its successor
- [commands-4](bugs/commands-4-upgrade-suspends-rules.md): An upgrade suspended the rules of a once-restored cluster
- [commands-5](bugs/commands-5-old-rejection-ends-last-gasp.md): A rejected reading from before a last gasp blocked a shed
- [commands-6](bugs/commands-6-voltages-in-turn.md): Meters that reported a sag in turn never passed a hold
- [commands-7](bugs/commands-7-slow-clock-blocks-rule.md): One slow clock blocked a rule on overloaded transformers
- [commands-8](bugs/commands-8-upgrade-changes-feed-name.md): The upgrade changes a source's default feed name
- [lead](bugs/commands-lead-pauses-reset-hold.md): Repeated changes of owner reset a hold
- [connectors-1](bugs/connectors-1-shared-feed-name.md): Sources on different brokers shared a feed
- [connectors-2](bugs/connectors-2-stale-without-lag.md): Distant brokers or an emptied partition kept views stale
- [connectors-3](bugs/connectors-3-mqtt-source-blocked.md): The MQTT source ran out of memory, or was blocked by one message
- [connectors-5](bugs/connectors-5-second-takeover.md): Replayed Kafka records were not replayed after the next takeover
- [connectors-6](bugs/connectors-6-deposed-kafka-leader.md): A source that was cut off with a deposed Kafka leader confirmed its feed
- [connectors-7](bugs/connectors-7-narrowed-partitions.md): A source with fewer `--partitions` confirmed meters that it no longer read
- [connectors-8](bugs/connectors-8-irregular-history-stalls.md): connectors-8, known-32: an irregular history stalled its partition
- [connectors-10](bugs/connectors-10-csv-misread.md): CSV values were saved in the wrong field
- [connectors-13](bugs/connectors-13-message-tail-dropped.md): One `NaN` dropped the rest of a broker message
- [connectors-14](bugs/connectors-14-kafka-backlog-current.md): A Kafka backlog counted as current
- [connectors-15](bugs/connectors-15-silent-retention-and-displacement.md): A loss to retention was not logged, and a displaced MQTT source did not exit
- [connectors-16](bugs/connectors-16-csv-titles.md): A file with a title was refused whole
- [connectors-18](bugs/connectors-18-homoglyphs.md): Some look-alike ids were accepted
- [console-1](bugs/console-1-hidden-rows.md): The console hid a new outage
- [console-2](bugs/console-2-undelivered-command.md): The console showed undelivered commands as done
- [console-4](bugs/console-4-old-load.md): A transformer's load was older than its power
- [console-5](bugs/console-5-unknown-shown-as-known.md): The console reported what it did not know
- [copies-1](bugs/copies-1-posting-timer-hides-series.md): A gateway's own timer hid a current series
- [copies-2](bugs/copies-2-slow-link-reported-as-cut.md): The status called a slow link with TLS cut
- [copies-3](bugs/copies-3-restore-exhausts-heap.md): A restore onto a small heap was not refused
- [copies-4](bugs/copies-4-cut-of-hosted-site.md): The status ignored a cut of a hosted site's own nodes
- [copies-5](bugs/copies-5-unknown-meters-exhaust-heap.md): Large bodies of unknown meters still exhaust a small heap
- [copies-6](bugs/copies-6-small-requests-at-ceiling.md): The heap's ceiling refused small requests
- [documents](bugs/documents-contradictions.md): Pages contradicted each other
- [endpoints-1](bugs/endpoints-1-kafka-clock-step-back.md): The Kafka source stopped reading after a step back of its wall clock
- [endpoints-2](bugs/endpoints-2-one-refusal-closes-writer.md): One refusal of a token and a pause closed a Java writer
- [endpoints-3](bugs/endpoints-3-alerts-need-an-owner.md): Two alerts could not fire in the outage that they describe
- [endpoints-4](bugs/endpoints-4-false-displacement.md): The only MQTT source exited as displaced
- [endpoints-5](bugs/endpoints-5-retained-reading-saved-again.md): A restarted MQTT source saved a retained reading in a re-added meter
- [endpoints-6](bugs/endpoints-6-restart-fires-election-alert.md): One restart of a site fired `TielineFrequentElections`
- [followups-1](bugs/followups-1-restart-hides-former-owner.md): A restart hid that former replicas had served after a move
- [followups-2](bugs/followups-2-recovery-with-fast-clock.md): An abandoned recovery with a fast clock erased the other disks
- [followups-3](bugs/followups-3-apply-returns-early.md): `topology apply` returned before an interrupted change took effect
- [lead](bugs/followups-lead-clocks-choose-history.md): Wrong clocks chose between two histories
- [lead](bugs/followups-lead-skipped-witness.md): `skip-verification` also covered other sites and later epochs
- [followups lead](bugs/followups-lead-suspended-rules-healthy.md): The status was healthy while a restore suspended the rules
- [gateways-1](bugs/gateways-1-session-without-subscription.md): The MQTT source confirmed its feed without a subscription
- [gateways-2](bugs/gateways-2-frozen-high-watermark.md): A crashed Kafka follower left frozen views `fresh`
- [gateways-3](bugs/gateways-3-replay-after-truncation.md): A replay started at an offset of a discarded Kafka log
- [gateways-4](bugs/gateways-4-replay-before-repeated-change.md): A replay discarded the readings of a meter that the lost site had added
- [gateways-5](bugs/gateways-5-offset-reset-latest.md): `auto.offset.reset=latest` skipped records
- [gateways-6](bugs/gateways-6-last-gasp-in-backlog.md): Last gasps in a broker's backlog blocked a rule
- [gateways-7](bugs/gateways-7-outdated-client-map.md): A client kept polling a node with an outdated map
- [gateways-8](bugs/gateways-8-split-with-isolated-node.md): A split failed while one node was cut off from its peers
- [gateways-9](bugs/gateways-9-missing-feed-token.md): The overloaded 503 had no feed token
- [gateways-10](bugs/gateways-10-webhook-secret.md): A webhook's secret reached the log
- [gateways-11](bugs/gateways-11-replay-into-readded-meter.md): A takeover's replay corrupted a re-added meter of another site
- [gateways-12](bugs/gateways-12-unknown-meter-stalls-source.md): One unknown meter stalled a site's own MQTT source during a cut
- [gateways-13](bugs/gateways-13-stale-after-truncation.md): A source that lagged at an unclean election stayed behind
- [gateways-14](bugs/gateways-14-idle-offset-expires.md): The offset of an idle partition expired under a running source
- [lead](bugs/gateways-lead-paused-clients.md): Paused Java clients kept every binary connection
- [handles-2](bugs/handles-2-backfill-refused-in-move.md): Backfill was refused during an ordinary move
- [handles-3](bugs/handles-3-row-taken-for-header.md): A CSV row was taken for a header
- [handles-4](bugs/handles-4-header-with-one-name.md): A later CSV header with one known name was taken for a row
- [history-8](bugs/history-8-rows-during-cut.md): A new reader got no last version during a cut
- [history-9](bugs/history-9-change-during-cut.md): A change during a cut was never archived in the other sites
- [history-10](bugs/history-10-false-outage-after-move.md): Reporting meters were outages after a move
- [holders-1](bugs/holders-1-discarded-history.md): A follower with a discarded history replaced the standby's newer copy (holders-1)
- [holds-1](bugs/holds-1-pipelined-gateway-renamed.md): One pipelining HTTP gateway was renamed as two (holds-1)
- [holds-2](bugs/holds-2-delay-taken-for-clock-error.md): A hold passed on readings older than `max_clock_lag_ms` (holds-2)
- [holds-3](bugs/holds-3-alternating-intervals.md): Alternating request intervals hid a current series (holds-3)
- [holds-4](bugs/holds-4-slow-gateways-share-name.md): HTTP gateways with slow replies shared a name undetected (holds-4)
- [holds-5](bugs/holds-5-upgrade-loses-clock-error.md): An upgrade has no proven clock errors (holds-5)
- [lead](bugs/holds-lead-dark-meters-of-lost-move.md): Dark meters of a lost move block their rule
- [lead](bugs/holds-lead-restarted-gateway-vouches.md): A renamed gateway that restarted vouched for the other's dark meter
- [identity-1](bugs/identity-1-values-not-compared.md): identity-1, known-75, known-76: other values were acknowledged as duplicates
- [identity-2](bugs/identity-2-backlog-after-clock-correction.md): identity-2: a backlog was rejected after a clock correction
- [identity-3](bugs/identity-3-generator-resends-other-values.md): identity-3: the load generator resent readings with other values
- [identity-4](bugs/identity-4-pace-of-a-series.md): The pace of a late series was misjudged
- [identity-5](bugs/identity-5-resends-between-corrections.md): Resends between two corrections were expired
- [lead](bugs/identity-leads-undecidable.md): Three leads that the owner's state cannot decide
- [known-4](bugs/known-4-discarded-readings.md): A reconciliation discarded acknowledged readings without a report
- [known-7](bugs/known-7-isolated-former-nodes.md): What former nodes acknowledged in isolation was lost silently
- [known-15](bugs/known-15-false-rejections.md): known-15, known-16, known-17: rejections that were not true, or not necessary
- [known-18](bugs/known-18-late-silence.md): A meter turned silent late after a move or a failover (known-18)
- [known-23](bugs/known-23-name-in-two-sites.md): One node name could enter two sites
- [known-24](bugs/known-24-overload.md): An overload outlasted its cause, and filled the disk (known-24, known-25)
- [known-27](bugs/known-27-lost-standby-copies.md): The last copies of an unreachable site were lost
- [known-28](bugs/known-28-heap-ceiling.md): Clients that reached several limits at once exhausted the heap (known-28)
- [known-29](bugs/known-29-oversized-frame.md): A frame above 4 MiB stopped its sender
- [known-31](bugs/known-31-rollback-lowers-versions.md): A client stayed stale after a rollback of topology changes (known-31)
- [known-46](bugs/known-46-backfill-stale-regions.md): A long backfill changes owners and makes regions stale (known-46)
- [known-52](bugs/known-52-spike-before-failover.md): An unneeded spike restarted a hold after a change of owner (known-52)
- [known-55](bugs/known-55-slow-subscriber-queue.md): Frames queued at a subscriber that was short of CPU (known-55)
- [known-74](bugs/known-74-constant-delay.md): Old numbered readings at their original pace passed a hold
- [known-78](bugs/known-78-plain-gateway-and-suspended-server.md): Two promises were weaker than the 2 s bound
- [known-83](bugs/known-83-resume-without-history.md): A resume without a history took an equal version for the same row
- [known-86](bugs/known-86-unreachable-site-pauses-source.md): One unreachable site paused a whole source
- [known-87](bugs/known-87-restored-rules.md): A trial restore sent commands to the real webhooks
- [known-88](bugs/known-88-upgrade-changes-earlier-events.md): An upgrade changed the effect of acknowledged events (known-88)
- [lead](bugs/lead-closed-writer-of-shared-feed.md): A writer confirmed the events that another writer of its feed had dropped
- [ledger-1](bugs/ledger-1-csv-title-corrupts-first-row.md): Below a title, a CSV file's first row was read from later input
- [libraries-1](bugs/libraries-1-client-on-unready-node.md): A WebSocket client stayed on a node that answers no reads
- [libraries-2](bugs/libraries-2-appended-field-missing.md): A fresh WebSocket copy lacked an appended field
- [libraries-3](bugs/libraries-3-query-counts-each-path.md): A query counted a shared input twice
- [libraries-4](bugs/libraries-4-pinned-sources-not-listed.md): The list of a pinned source type was empty
- [libraries-5](bugs/libraries-5-refusals-starve-client.md): Refused subscriptions made a client's other copies stale
- [lifecycle-1](bugs/lifecycle-1-rollback-after-new-setting.md): A rollback after a new setting stopped every partition (lifecycle-1)
- [migration-1](bugs/migration-1-upgrade-with-dead-nodes.md): The upgrade steps led a site with two dead nodes into a wait
- [migration-2](bugs/migration-2-removed-nodes-block-election.md): Nodes that a99bac65 had removed blocked every election after the upgrade
- [migration-3](bugs/migration-3-old-disk-refuses-recovery.md): An old disk with a slow clock stopped a recovered site (migration-3)
- [lead](bugs/mqtt-false-sequence-gap.md): The MQTT source warned of missing sequences, although none was lost
- [lead](bugs/open-seeds.md): Simulation seeds that fail
- [CI](bugs/stop-during-deferral.md): A stop during a deferral gave a re-added meter a former reading
- [operations-2](bugs/operations-2-reset-after-upgrade.md): operations-2: after the upgrade from 0.1.0, a reset meter's readings were duplicates
- [operations-3](bugs/operations-3-duplicate-process.md): A second process with a member's name voted and led
- [operations-4](bugs/operations-4-readdressed-site.md): A site whose nodes all had new addresses stayed down
- [operations-6](bugs/operations-6-withdrawn-version.md): A withdrawn application version replaced the true state
- [operations-7](bugs/operations-7-change-that-cannot-finish.md): A topology change that could not finish was committed
- [operations-9](bugs/operations-9-unreported-exception.md): An exception for a remote input was only logged
- [operations-11](bugs/operations-11-interrupted-split.md): An interrupted split blocked all later ones
- [operations-12](bugs/operations-12-interrupted-apply.md): A killed `topology apply` kept blocking other commands
- [operations-13](bugs/operations-13-drain-last-version.md): The last node with the active application version could not be removed
- [operations-14](bugs/operations-14-changes-moves-unlisted-meters.md): `--changes` moved unlisted meters, and accepted look-alike ids
- [operations-15](bugs/operations-15-sigterm-upload.md): SIGTERM dropped an upload
- [oracles](bugs/oracles-too-wide.md): The checkers exempted more than the promises do
- [overloads-1](bugs/overloads-1-failover-marks-sole-feed-shared.md): A failover moved a sole gateway's dark meters behind `NAME~shared`
- [overloads-2](bugs/overloads-2-timeout-reply-expires-history.md): After a stalled node's 503, the retry of a history gets `expired`
- [peers-1](bugs/peers-1-abandoned-recovery.md): One disk of an abandoned recovery erased the other four
- [peers-2](bugs/peers-2-interrupted-recovery.md): A crash during a forced recovery blocked three intact disks
- [peers-3](bugs/peers-3-recovery-of-readdressed-nodes.md): `force-recover` ignored a readdressed node with the longer log
- [peers-4](bugs/peers-4-idle-nodes-keep-addresses.md): Idle nodes never learned their host's new addresses
- [peers-5](bugs/peers-5-dns-cache.md): A host name with a new IP address was unready for 28 s
- [lead](bugs/peers-lead-demoted-voters-after-upgrade.md): Voters that a99bac65 had demoted lacked the protection of storage-2
- [platform-1](bugs/platform-1-stop-timeout.md): SIGTERM dropped an upload after 10 s
- [platform-2](bugs/platform-2-faulty-standby-holder.md): One faulty holder kept every standby copy behind (platform-2, platform-4)
- [platform-3](bugs/platform-3-stale-metric.md): The metric of stale views ignored lost feeds
- [platform-5](bugs/platform-5-corrupt-seed.md): One corrupting disk failed every takeover, move and restore (platform-5)
- [platform-6](bugs/platform-6-healthy-during-split.md): The status was healthy during a split
- [platform-7](bugs/platform-7-undelivered-after-move.md): A move hid an expired command (platform-7)
- [platform-8](bugs/platform-8-console-names-a-cut.md): The console named a cut where there was none
- [lead](bugs/platform-lead-authority-expiry.md): The certificate metric ignored the authority's expiry
- [readings-1](bugs/readings-1-to-8-identity-fixes.md): readings-1 to readings-8: faults in the fixes of event identity
- [lead](bugs/readings-lead-backfill-after-last-gasp.md): Backfill after a reboot left a last gasp a known zero
- [recheck-1](bugs/recheck-1-pending-relink.md): A takeover was never reconciled while a relink was pending (recheck-1)
- [recheck-2](bugs/recheck-2-replay-after-restore.md): After a restore, a re-added meter got its former device's readings
- [recheck-4](bugs/recheck-4-merge-counts-twice.md): Fresh views counted a transformer twice after a merge (recheck-4)
- [recheck-5](bugs/recheck-5-replay-after-reconciled-removal.md): A Kafka replay ignored a removal that had been lost and reconciled
- [record-1](bugs/record-1-stalled-standby-disk.md): One stalled disk stopped all standby copies, and hung a takeover
- [record-2](bugs/record-2-holder-clock.md): A holder's slow clock made its old copy the newest
- [record-3](bugs/record-3-backup-clock.md): A backup was dated by the command's clock alone
- [record-5](bugs/record-5-command-sequence.md): Command sequences fell after a loss of topology changes
- [record-6](bugs/record-6-outdated-last-gasp.md): A rule restored load on last gasps that were known to be outdated
- [record-7](bugs/record-7-delayed-last-gasp.md): record-7: a delayed last gasp blocked a rule
- [record-8](bugs/record-8-late-field.md): A reading without a field hid the newest value of that field
- [record-11](bugs/record-11-move-ends-drain.md): `move-site` ended a drain
- [record-12](bugs/record-12-hosted-round-trips.md): `/v1/sites` gave a hosted site its host's row
- [record lead](bugs/record-lead-last-gasp-after-lost-feed.md): A last gasp confirmed a command after a lost feed
- [record-lead](bugs/record-lead-silent-meter-restarts-hold.md): A silent meter restarted a hold on unreachable meters
- [recovery-1](bugs/recovery-1-outdated-handle.md): A cached handle named another meter
- [recovery-2](bugs/recovery-2-cluster-id-zero.md): A trial restore acknowledged the original cluster's readings
- [recovery-3](bugs/recovery-3-order-of-recoveries.md): An earlier forced recovery displaced a later one
- [recovery-4](bugs/recovery-4-archive-lost.md): Every new epoch deleted the change archive
- [recovery-5](bugs/recovery-5-unverified-partition.md): A restored partition served before it was reconciled
- [recovery-6](bugs/recovery-6-move-without-standby.md): A move left a site without a copy outside its host
- [recovery-7](bugs/recovery-7-unlisted-partition.md): A partition that the map did not list sent commands
- [recovery-8](bugs/recovery-8-lost-split.md): A site that had lost a split never reconciled
- [recovery-9](bugs/recovery-9-revived-meter.md): A takeover revived a meter that was removed and added again
- [recovery-10](bugs/recovery-10-disks-before-move.md): Disks from before a move deleted their own replicas
- [recovery-11](bugs/recovery-11-death-at-commit.md): One node's death at the commit of a move stopped the site
- [recovery-12](bugs/recovery-12-idle-nodes-old-map.md): Idle nodes never learned of a takeover
- [recovery-13](bugs/recovery-13-settings-diverge.md): Settings differed between sites after a takeover
- [recovery-14](bugs/recovery-14-set-on-hosted-site.md): `cluster set` failed while the first site was hosted
- [recovery-15](bugs/recovery-15-repeated-takeover.md): A committed takeover could not be repeated
- [recovery-16](bugs/recovery-16-second-owner-after-move.md): Former replicas elected an owner after a move
- [lead](bugs/replay-omits-new-device.md): A Kafka replay omitted the readings of a re-added meter's new device
- [retest-1](bugs/retest-1-rejections-after-last-gasp.md): retest-1, retest-2: the wrong rejections ended a known zero
- [retest-4](bugs/retest-4-invalid-before-last-gasp.md): An invalid reading before a last gasp held its meter
- [lead](bugs/retest-lead-notice-delays-reply.md): An invalid reading of an unreachable meter delays its feed's reply
- [second-1](bugs/second-1-sparse-gateway-renamed.md): One gateway with few readings was renamed
- [seed-902](bugs/seed-902-spike-masks-old-value.md): A frozen spike masked the need for a delayed value (seed 902)
- [seed-11313](bugs/seed-11313-lost-owner-in-copy.md): A site's return waited for its lost nodes
- [seed-320263](bugs/seed-320263-missing-last-version.md): A restarted holder got no last version of a substation
- [seed-501244](bugs/seed-501244-feed-age-after-rollback.md): A feed was confirmed past a reading on a route that a rollback had outdated
- [seed-502839](bugs/seed-502839-early-silence.md): A last gasp after a clock step made its meter silent too early (seed 502839)
- [seed-504387](bugs/seed-504387-reset-after-late-reading.md): A counter reset directly after a late reading was hidden (seed 504387)
- [seeds-B](bugs/seeds-B-outdated-not-found.md): "Not found" for a meter that exists
- [seeds-C](bugs/seeds-C-owner-time.md): A new owner misjudged the outage
- [seeds-E](bugs/seeds-E-older-reading-shown.md): seeds-E, known-10, known-12: an older reading replaced the shown one
- [seeds-G](bugs/seeds-G-missing-archive.md): A missing or unreachable archive counted as empty
- [seeds-H](bugs/seeds-H-scan-relay-without-map.md): A node without a map crashed on a relayed scan
- [seeds-I](bugs/seeds-I-both-holders-down.md): A site that survived two failures had no last version of a region
- [seeds-J](bugs/seeds-J-held-after-backlog-and-outage.md): A timely meter stays held after a backlog and an outage
- [seeds-K](bugs/seeds-K-cached-damaged-archive.md): A standby's second holder never got a copy after a damaged file
- [seeds-L](bugs/seeds-L-backfill-after-clock-step.md): Backfill just after a clock's step back is not shown
- [lead](bugs/seeds-M-coarse-clock-set-back.md): A coarse clock that was set back stayed held (seeds-M)
- [sources-1](bugs/sources-1-addition-stalls-healthy-feed.md): Adding a reporting meter during a site's outage makes a source's views stale
- [sources-2](bugs/sources-2-split-changes-block-lookup.md): After changes on both sides of a cut, a source's added meter waited for the heal
- [standby-1](bugs/standby-1-ownerless-partition.md): One partition without an owner stopped the standby copies of its whole site (standby-1)
- [standby-2](bugs/standby-2-short-cut.md): A cut of 3.5 s raised the standby's lag to 18 s (standby-2)
- [standby-3](bugs/standby-3-damaged-copies.md): One damaged file made a holder delete its whole copy (standby-3)
- [standby-4](bugs/standby-4-partial-copy-displaced.md): A partial and a full copy displaced each other's newer checkpoints (standby-4)
- [storage-1](bugs/storage-1-stalled-follower-memory.md): A follower with a stalled disk buffered the log without a limit
- [storage-2](bugs/storage-2-second-owner-after-recovery.md): Nodes that returned after a forced recovery elected a second owner
- [storage-3](bugs/storage-3-stalled-snapshot-receiver.md): One stalled disk kept another node from recovering
- [storage-4](bugs/storage-4-healthy-without-commits.md): The status was healthy while nothing committed
- [storage-5](bugs/storage-5-lost-history.md): One disk from before a rollback erased later readings
- [storage-6](bugs/storage-6-denied-loss.md): `force-recover` said that intact disks lose nothing, and lost a reading
- [storage-7](bugs/storage-7-staggered-power-loss.md): Four of five nodes did not resume after a staggered power loss
- [takeovers-1](bugs/takeovers-1-masked-move.md): A later move masked a lost one
- [takeovers-2](bugs/takeovers-2-only-export.md): A takeover from a backup dropped the only archived state of a moved meter
- [takeovers-3](bugs/takeovers-3-waits-without-way-out.md): New waits and refusals lacked a way out
- [takeovers-6](bugs/takeovers-6-revived-without-export.md): A deleted meter was revived if the export of its return was lost
- [lead](bugs/takeovers-lead-move-needs-two-candidates.md): Two dead nodes of a large standby site refused a move
- [verifier-1](bugs/verifier-1-changes-during-cut.md): `verify cluster` waited for a change that needs the heal
- [verifier-2](bugs/verifier-2-expired-resends.md): `verify cluster` got `expired` for two readings of one meter
- [views-1](bugs/views-1-hold-restarts.md): Sources that did not matter restarted a hold
- [views-2](bugs/views-2-old-voltage.md): A day-old voltage shed load
- [views-3](bugs/views-3-outage-start.md): An outage's start jumped to the return of a feed
- [views-4](bugs/views-4-incomplete-lists.md): Lists omitted a partition and claimed to be complete
- [views-5](bugs/views-5-retry-after.md): Retry-After was forgotten at a topology change
- [views-6](bugs/views-6-invented-start.md): A move invented a start time
- [views-7](bugs/views-7-removed-rules-stay-armed.md): Removed rules stayed armed
- [views-8](bugs/views-8-hidden-rule.md): An armed rule was hidden behind another with its name
- [views-9](bugs/views-9-cut-between-owners.md): A cut between two nodes blocked a justified shed
- [views-10](bugs/views-10-coarse-clock-held.md): views-10, known-20, known-81: timely meters were held
- [views-11](bugs/views-11-unknown-parameters.md): Five operations ignored unknown parameters
- [views-12](bugs/views-12-meter-copy-not-shared.md): A site's copy of a meter was not shared during a cut (views-12)
- [views-13](bugs/views-13-rules-with-ca-file.md): A partition refused 1,000 rules with a CA file
- [views-14](bugs/views-14-query-waits-twice.md): Lists waited for two timeouts during a cut
- [views-15](bugs/views-15-early-expiry.md): A pending command expired early after a restart
- [votes-1](bugs/votes-1-rollback-with-required-setting.md): A rollback stopped every partition if the refused setting had no default (votes-1)
- [votes-2](bugs/votes-2-archived-service-loader.md): An archived application version could not use ServiceLoader (votes-2)
- [votes-3](bugs/votes-3-narrowed-range-stops-upgrade.md): A new version stopped at an event that the former one had applied (votes-3)
- [votes-4](bugs/votes-4-manifest-class-path.md): Libraries in a manifest's Class-Path were not archived (votes-4)
- [lead](bugs/votes-lead-topology-after-rollback.md): After a rollback, `topology apply` ignored a refused setting's former value
- [lead](bugs/waiting-readings-of-readded-meter.md): A re-added meter got the waiting readings of its former device
- [abandoned-action-runs-later](bugs/abandoned-action-runs-later.md): An abandoned action ran when its node resumed
- [action-reply-and-event](bugs/action-reply-and-event.md): The reply to an action did not state what was committed
- [backlog-makes-slow-meters-dark](bugs/backlog-makes-slow-meters-dark.md): Slow meters whose readings came in a backlog were an outage
- [backup-omits-lost-segments](bugs/backup-omits-lost-segments.md): A backup omitted corrupt segments, and claimed every event
- [changes-file-drops-report-intervals](bugs/changes-file-drops-report-intervals.md): A file of changes deleted the report intervals of other transformers
- [closed-loop-lists-with-initial-map](bugs/closed-loop-lists-with-initial-map.md): `closed-loop` listed the rules with the cluster's initial map
- [compact-date-saved-as-unix-ms](bugs/compact-date-saved-as-unix-ms.md): Compact dates and Unix seconds were saved as times in the 1970s
- [connection-dropped-at-bind](bugs/connection-dropped-at-bind.md): A connection that arrived as the HTTP port was bound was dropped
- [console-hides-rejected-wildcard-command](bugs/console-hides-rejected-wildcard-command.md): The console showed a rejected command of a wildcard rule as a shed
- [corrected-clock-stays-hidden](bugs/corrected-clock-stays-hidden.md): Correct readings stayed hidden behind a future timestamp
- [crash-during-deferral](bugs/crash-during-deferral.md): A crash during a deferral can give a re-added meter a former reading (open)
- [critical-on-one-row-refused](bugs/critical-on-one-row-refused.md): A transformer with one critical customer was refused
- [current-readings-rejected-as-expired](bugs/current-readings-rejected-as-expired.md): A rebooted meter's current readings were rejected as `expired`
- [cursor-passes-events-with-incomplete-scope](bugs/cursor-passes-events-with-incomplete-scope.md): A cursor with `view` passed events during a network partition
- [damaged-manifest-hides-deposed-history](bugs/damaged-manifest-hides-deposed-history.md): A damaged manifest hid or deleted a deposed history
- [drain-ends-during-paused-copy](bugs/drain-ends-during-paused-copy.md): A drain ended when the new voter paused during its copy
- [emptied-recovery-without-loss-report](bugs/emptied-recovery-without-loss-report.md): Emptying a force-recovered node left no loss report
- [empty-gzip-members-overflow-stack](bugs/empty-gzip-members-overflow-stack.md): Empty gzip members overflowed the stack
- [energy-meter-joins-no-feed](bugs/energy-meter-joins-no-feed.md): A meter that sends only energy joined no feed
- [energy-reading-ignores-measured-time](bugs/energy-reading-ignores-measured-time.md): `measured_ms` did not order energy-only readings
- [envelope-lines-stop-at-error](bugs/envelope-lines-stop-at-error.md): One invalid line ended a file of envelopes
- [equal-timestamps-drop-late-energy](bugs/equal-timestamps-drop-late-energy.md): Equal timestamps dropped a late energy value
- [event-followers-stay-on-isolated-node](bugs/event-followers-stay-on-isolated-node.md): The event sink and the followers stayed on an isolated node
- [expired-lost-segment-covers-the-present](bugs/expired-lost-segment-covers-the-present.md): An expired lost segment hid the later readings of other meters
- [export-writes-formulas](bugs/export-writes-formulas.md): An export wrote ids as formulas
- [false-duplicate-during-move](bugs/false-duplicate-during-move.md): A moving meter's reading was acknowledged as a duplicate, and never stored
- [filtered-events-out-of-order](bugs/filtered-events-out-of-order.md): A filtered list had an end before its start
- [first-event-page-hides-lost-segment](bugs/first-event-page-hides-lost-segment.md): The first page of events hid a lost segment
- [full-stop-ends-overload](bugs/full-stop-ends-overload.md): A full stop logged the end of an overload that continued
- [gateway-restart-ends-slow-outage](bugs/gateway-restart-ends-slow-outage.md): A gateway's restart ended the outage of slow meters
- [grouped-outages-search-omits-transformer](bugs/grouped-outages-search-omits-transformer.md): A search of `grouped_outages` omitted dark transformers
- [history-step-depends-on-range](bugs/history-step-depends-on-range.md): A history step was fresh although it was stale or unrecorded
- [inhibit-misses-retries-of-restore-all](bugs/inhibit-misses-retries-of-restore-all.md): An inhibit did not stop the retries of a restore of all views
- [interim-response-confirms-other-command](bugs/interim-response-confirms-other-command.md): A webhook's 102 let one command take another's 200
- [iso-end-of-day-rejected](bugs/iso-end-of-day-rejected.md): Times with 24:00 or a decimal comma were rejected
- [kafka-backlog-last-gasps](bugs/kafka-backlog-last-gasps.md): A restarted Kafka source mishandled the last gasps of its backlog
- [kafka-corrupt-batch-skipped-for-good](bugs/kafka-corrupt-batch-skipped-for-good.md): The Kafka source skipped a corrupt batch for good
- [kafka-leaderless-partition-blocks-start](bugs/kafka-leaderless-partition-blocks-start.md): One leaderless partition stopped a starting Kafka source
- [kafka-oauthbearer-libraries](bugs/kafka-oauthbearer-libraries.md): SASL/OAUTHBEARER failed for lack of a library
- [kafka-offsets-without-leader-epoch](bugs/kafka-offsets-without-leader-epoch.md): The Kafka source committed offsets without a leader epoch
- [kafka-partition-sources-wait-for-unreachable-site](bugs/kafka-partition-sources-wait-for-unreachable-site.md): Kafka sources with new partitions waited for an unreachable site
- [last-gasp-behind-lost-feed-is-not-logged](bugs/last-gasp-behind-lost-feed-is-not-logged.md): A last gasp behind a lagging or interrupted feed was not logged
- [late-delivery-shortens-min-shed](bugs/late-delivery-shortens-min-shed.md): A late delivery shortened `min_shed_ms`
- [late-last-gasp-lists-reporting-meter](bugs/late-last-gasp-lists-reporting-meter.md): A late last gasp listed a reporting meter as an outage
- [late-reading-of-moved-meter-blocks-current-ones](bugs/late-reading-of-moved-meter-blocks-current-ones.md): One late reading of a moved meter was resent 100 times a second, and blocked its current ones
- [log-fills-small-disk](bugs/log-fills-small-disk.md): The log filled a small disk
- [lookups-of-unreachable-meters-block-writer](bugs/lookups-of-unreachable-meters-block-writer.md): Look-ups of unreachable meters blocked a starting source
- [lost-change-reported-as-applied](bugs/lost-change-reported-as-applied.md): Commands exited with 0 without their effect
- [low-count-after-backfill](bugs/low-count-after-backfill.md): Two leads on large backlogs
- [mapping-saves-rounded-exponent](bugs/mapping-saves-rounded-exponent.md): A mapping saved times that a spreadsheet had rounded
- [merged-rule-restores-inhibited-shed](bugs/merged-rule-restores-inhibited-shed.md): Merging rules restored an inhibited shed
- [misspelled-pointer-drops-power](bugs/misspelled-pointer-drops-power.md): A misspelled pointer dropped power, and a truncated number was saved
- [move-after-backlog-exhausts-heap](bugs/move-after-backlog-exhausts-heap.md): A move after a backlog exhausted the destination's heap
- [move-back-drops-deleted-ranges](bugs/move-back-drops-deleted-ranges.md): A meter that returned to a partition lost its deleted ranges
- [move-back-reported-as-loss](bugs/move-back-reported-as-loss.md): A move from a host was reported as a loss
- [move-makes-lost-segment-permanent](bugs/move-makes-lost-segment-permanent.md): A move made the loss of a segment permanent
- [moved-meter-counts-unknown-time-twice](bugs/moved-meter-counts-unknown-time-twice.md): A moved meter's unknown time counted twice
- [moved-meter-fresh-behind-feed](bugs/moved-meter-fresh-behind-feed.md): A moved meter was fresh while its feed held its readings (open, not reproduced)
- [no-data-code-causes-shed](bugs/no-data-code-causes-shed.md): A no-data code caused a shed
- [no-data-code-never-matches](bugs/no-data-code-never-matches.md): A no-data code was accepted and never matched
- [old-last-gasp-replaces-timely-reading](bugs/old-last-gasp-replaces-timely-reading.md): An old last gasp made a live meter fresh at 0 W
- [one-fast-clock-expires-history](bugs/one-fast-clock-expires-history.md): One fast clock expired every stored reading of a three-node site
- [opc-ua-start-during-outage](bugs/opc-ua-start-during-outage.md): An OPC UA sink that started during an outage reported views as removed
- [other-feed-hides-outage](bugs/other-feed-hides-outage.md): Another meter's feed kept an outage out of the log
- [outage-dated-by-arrival](bugs/outage-dated-by-arrival.md): A slow meter's outage of 10 minutes was logged as 3 s
- [outage-lets-small-disks-expire-history](bugs/outage-lets-small-disks-expire-history.md): An outage let two small disks of five expire the history
- [outage-start-precedes-previous-end](bugs/outage-start-precedes-previous-end.md): An outage started before the previous one had ended
- [outages-lack-moved-dark-meters](bugs/outages-lack-moved-dark-meters.md): `outages` lacked dark meters after a move
- [outdated-map-confirms-site](bugs/outdated-map-confirms-site.md): One outdated map confirmed a site that had been taken over
- [output-errors-ignored](bugs/output-errors-ignored.md): Commands exited with 0 after a failed write
- [oversized-tick-stops-nodes](bugs/oversized-tick-stops-nodes.md): Feed instances made a log entry that stopped every owner
- [own-shed-counts-as-manual](bugs/own-shed-counts-as-manual.md): A rule's own shed counted as manual
- [pauses-discard-whole-hold](bugs/pauses-discard-whole-hold.md): Pauses discarded a whole hold
- [quoted-line-break-depends-on-column](bugs/quoted-line-break-depends-on-column.md): A quoted line break was rejected in some column orders
- [reading-beside-missing-segment-not-applied](bugs/reading-beside-missing-segment-not-applied.md): A reading was acknowledged but not applied, although a backup had the missing segment
- [refusals-name-another-cause](bugs/refusals-name-another-cause.md): Four refusals named another cause
- [refused-rule-file-changes-rules](bugs/refused-rule-file-changes-rules.md): A refused rule file removed the rules of every site
- [rejected-restore-ends-manual-shed](bugs/rejected-restore-ends-manual-shed.md): A rejected restore let the rule end a manual shed
- [release-ends-other-inhibits](bugs/release-ends-other-inhibits.md): A release ended another dispatcher's inhibit
- [removals-after-changes-on-both-sides](bugs/removals-after-changes-on-both-sides.md): A source saved no backlog after topology changes on both sides of a network partition
- [remove-node-forgets-deposed-history](bugs/remove-node-forgets-deposed-history.md): `remove-node` forgot an unsalvaged history
- [reordered-reading-counts-as-restart](bugs/reordered-reading-counts-as-restart.md): A reordered reading counted as a second restart
- [replaced-transformer-erases-outages](bugs/replaced-transformer-erases-outages.md): Replacing a transformer erased its outages from the region's report
- [replacement-waits-for-dead-node](bugs/replacement-waits-for-dead-node.md): The replacement of a dead node waited for that node
- [resend-between-import-steps-counts-twice](bugs/resend-between-import-steps-counts-twice.md): A resend between two steps of an import was counted twice
- [restart-cancels-restore-all-silently](bugs/restart-cancels-restore-all-silently.md): A restart silently cancelled a restore of all views
- [restart-shortens-min-shed](bugs/restart-shortens-min-shed.md): A restart shortened `min_shed_ms`
- [restarted-site-lacks-inhibit](bugs/restarted-site-lacks-inhibit.md): A rolled-back site shed despite an acknowledged inhibit
- [restore-all-delays-shed](bugs/restore-all-delays-shed.md): After a restart, a restore of all views delayed sheds
- [restore-timer-runs-while-disarmed](bugs/restore-timer-runs-while-disarmed.md): The restore timer ran while the rule was disarmed
- [restores-at-once-after-release](bugs/restores-at-once-after-release.md): All views restored at once after an inhibit or a lost feed
- [retired-feed-makes-slow-meters-dark](bugs/retired-feed-makes-slow-meters-dark.md): Retiring a feed made its slow meters dark
- [returning-feed-restores-overloaded-view](bugs/returning-feed-restores-overloaded-view.md): A returning feed restored an overloaded view
- [returning-segment-lists-readings-twice](bugs/returning-segment-lists-readings-twice.md): Readings were listed twice after a lost segment had returned
- [rising-register-is-ignored](bugs/rising-register-is-ignored.md): A rising energy register did not order readings
- [rollback-reports-shed-as-restored](bugs/rollback-reports-shed-as-restored.md): After a rollback, a shed rule was reported as restored
- [salvage-of-truncated-log-is-complete](bugs/salvage-of-truncated-log-is-complete.md): The salvage of a truncated log was reported as complete
- [salvage-skips-absent-segments](bugs/salvage-skips-absent-segments.md): A salvage counted segments that no node had as duplicates
- [salvage-skips-readded-meter](bugs/salvage-skips-readded-meter.md): `salvage --include-readded` skipped a re-added meter's sealed readings
- [second-inhibit-does-not-cancel-restores](bugs/second-inhibit-does-not-cancel-restores.md): A second inhibit did not stop a restore of all views
- [second-move-with-clock-skew-drops-readings](bugs/second-move-with-clock-skew-drops-readings.md): A second move dropped readings if the first site's clock was ahead
- [second-shed-erases-reduction](bugs/second-shed-erases-reduction.md): A second shed erased the first one's reduction
- [shed-of-exporting-meters-restores-itself](bugs/shed-of-exporting-meters-restores-itself.md): A shed that took meters below 0 W restored itself
- [shed-of-slow-meters-restores-itself](bugs/shed-of-slow-meters-restores-itself.md): A shed of slow meters restored itself
- [short-mass-outage-is-not-logged](bugs/short-mass-outage-is-not-logged.md): A short outage of many meters was partly missing from the log
- [site-header-garbles-names](bugs/site-header-garbles-names.md): A header garbled the names of sites
- [slow-meter-fresh-after-missed-messages](bugs/slow-meter-fresh-after-missed-messages.md): A slow meter's old value stayed fresh after a source had missed messages
- [slow-searches-starve-lookups-and-moves](bugs/slow-searches-starve-lookups-and-moves.md): Slow searches made listings and a move time out forever, and delayed current readings
- [small-owner-deletes-event-log](bugs/small-owner-deletes-event-log.md): One small disk deleted the event log on every replica
- [solar-generation-read-as-counter](bugs/solar-generation-read-as-counter.md): A column of solar power became the device's generation
- [spike-before-failover-restarts-hold](bugs/spike-before-failover-restarts-hold.md): A frozen spike just before a change of owner restarts a hold
- [stalled-backup-omits-merged-segments](bugs/stalled-backup-omits-merged-segments.md): A stalled backup omitted merged segments
- [standby-delta-loses-its-base](bugs/standby-delta-loses-its-base.md): A standby's delta did not match its checksum
- [standby-drops-segments-before-their-ranges](bugs/standby-drops-segments-before-their-ranges.md): A standby dropped expired segments before it had their deleted ranges
- [standby-events-expire-own-readings](bugs/standby-events-expire-own-readings.md): A standby's copy of an event log expired its own site's readings
- [standby-outage-drops-arrival](bugs/standby-outage-drops-arrival.md): A second move during a standby's outage lost the first site's readings
- [state-added-after-loss-is-restored](bugs/state-added-after-loss-is-restored.md): After a takeover, a shed rule that the copy lacked was reported as restored
- [status-passes-while-replica-copies](bugs/status-passes-while-replica-copies.md): `status --check` passed while an emptied replica had no segments
- [takeover-after-raised-timeout-leaves-meters-live](bugs/takeover-after-raised-timeout-leaves-meters-live.md): A takeover after a raised silence timeout left meters live
- [takeover-ends-moved-outage-again](bugs/takeover-ends-moved-outage-again.md): A takeover ended a moved meter's outage a second time
- [takeover-leaves-slow-meter-live](bugs/takeover-leaves-slow-meter-live.md): A takeover left a slow meter live with a superseded value
- [takeover-restores-views-never-shed](bugs/takeover-restores-views-never-shed.md): A takeover restored views that were never shed
- [topology-exhausts-heap](bugs/topology-exhausts-heap.md): A topology that was too large exhausted the heap
- [unknown-time-stays-with-former-parent](bugs/unknown-time-stays-with-former-parent.md): A moved meter's unknown time stays with its former transformer
- [unverified-partition-denies-meter](bugs/unverified-partition-denies-meter.md): An unverified partition denied a meter whose arrival it had lost
- [voters-evict-the-same-segment](bugs/voters-evict-the-same-segment.md): Voters whose disks filled together evicted the same segment
- [websocket-option-does-not-compile](bugs/websocket-option-does-not-compile.md): The documented WebSocket option did not compile
- [wildcard-restore-waits-for-rules-apply](bugs/wildcard-restore-waits-for-rules-apply.md): A restore of all views was sent by a later `rules apply`
- [arriving-site-exceeds-the-quota](bugs/arriving-site-exceeds-the-quota.md): A move or a restore expired the history that the new nodes had no room for
- [energy-feed-takes-meter-without-feed](bugs/energy-feed-takes-meter-without-feed.md): An energy reading put a plain HTTP meter behind its feed
- [kafka-long-round-trip-blocks-start](bugs/kafka-long-round-trip-blocks-start.md): On a long round trip the Kafka source never read a record
- [last-gasp-ignored-after-clock-reset](bugs/last-gasp-ignored-after-clock-reset.md): A held meter's last gasp was ignored after a reset of its clock
- [long-activation-task](bugs/long-activation-task.md): The activation of a move exceeded the step limit
- [lost-segment-blocks-a-whole-salvage](bugs/lost-segment-blocks-a-whole-salvage.md): A lost segment that the former node had merged blocked its whole salvage
- [lost-segment-stalls-feed](bugs/lost-segment-stalls-feed.md): One reading that waited for a lost segment made its whole feed stale
- [move-refused-after-restart](bugs/move-refused-after-restart.md): A restarted owner refused a small move while its standby was unreachable
- [move-without-standby-stays-frozen](bugs/move-without-standby-stays-frozen.md): A move of long histories stayed frozen while the standby was down
- [power-hidden-by-energy-after-restart](bugs/power-hidden-by-energy-after-restart.md): After a counter restart, an energy reading hid the power reading that it overtook
- [two-of-five-replicas-never-expire](bugs/two-of-five-replicas-never-expire.md): Two running replicas of five ignored their limit
- [upgraded-segment-lists-resends-twice](bugs/upgraded-segment-lists-resends-twice.md): A segment that returned after an upgrade listed resends twice
- [checkpoint-wait-counted-twice](bugs/checkpoint-wait-counted-twice.md): A site move advanced the owner time by its checkpoint's wait
- [closed-writer-survived-move](bugs/closed-writer-survived-move.md): A writer that closed during its meter's move left a lost feed
- [dead-dedicated-relays](bugs/dead-dedicated-relays.md): Dead dedicated relays were never replaced
- [dead-entry-node-hid-pinned-views](bugs/dead-entry-node-hid-pinned-views.md): A new client got no pinned views during a cut, if its first node was dead
- [detour-resumed-after-heal](bugs/detour-resumed-after-heal.md): A detour without a transit resumed after the heal
- [fallback-searches-slow-cold-start](bugs/fallback-searches-slow-cold-start.md): Searches of the fallback rows took a quarter of a cold start's CPU
- [followers-replay-for-holds](bugs/followers-replay-for-holds.md): Every follower applied the whole log while a rule held
- [gained-history-expires-silently](bugs/gained-history-expires-silently.md): A drain, a move of meters or a takeover expired history without a message
- [idle-connections-raised-frame-budget](bugs/idle-connections-raised-frame-budget.md): Idle connections raised the frame budget
- [ingest-frames-wait-for-other-work](bugs/ingest-frames-wait-for-other-work.md): Ingest frames waited for seconds on a slow loop
- [inhibit-lost-with-all-disks](bugs/inhibit-lost-with-all-disks.md): An inhibit is lost when all disks of a cluster return as old copies
- [late-gateway-searches-all-partitions](bugs/late-gateway-searches-all-partitions.md): A late HTTP gateway searched all partitions in each request
- [late-node-replaced-as-dead](bugs/late-node-replaced-as-dead.md): A node that only answered late was replaced
- [late-proofs-caused-lookups](bugs/late-proofs-caused-lookups.md): Late proofs made every subscriber search the cluster
- [links-saw-no-cpu-time](bugs/links-saw-no-cpu-time.md): A node's links never saw a busy loop
- [lost-path-marked-whole-relay](bugs/lost-path-marked-whole-relay.md): One lost path moved all of a relay's partitions
- [low-value-ends-lost-manual-shed](bugs/low-value-ends-lost-manual-shed.md): With `shed_effect_ms: 0`, a rule ended a manual shed that old disks had lost
- [merged-baseline-lost-its-bounds](bugs/merged-baseline-lost-its-bounds.md): A merged baseline lost the earlier shed's reductions
- [moved-readings-wait-for-a-search](bugs/moved-readings-wait-for-a-search.md): The readings of moved meters waited for seconds after the move
- [moved-view-shed-by-two-rules](bugs/moved-view-shed-by-two-rules.md): Two wildcard rules shed one moved transformer
- [no-data-code-blocks-commands](bugs/no-data-code-blocks-commands.md): A no-data code kept a shed for ever, and blocked rules on the voltage
- [redials-overload-slow-nodes](bugs/redials-overload-slow-nodes.md): Redials kept slow nodes overloaded
- [replayed-relinking-counted-twice](bugs/replayed-relinking-counted-twice.md): A replayed relinking counted a transformer twice
- [review-4-call-to-dead-owner](bugs/review-4-call-to-dead-owner.md): A call to a dead owner waited 2 s, up to three times
- [slow-machine-keeps-its-work](bugs/slow-machine-keeps-its-work.md): A machine without CPU kept its partitions, and its replica set elected again and again
- [standby-lag-after-a-short-cut](bugs/standby-lag-after-a-short-cut.md): A standby's lag passed 15 s after a cut of 3.5 s
- [unknown-meter-lost-at-broker](bugs/unknown-meter-lost-at-broker.md): A source acknowledged the readings of a meter that was not in the topology yet
- [false-outages-in-overload](bugs/false-outages-in-overload.md): An overloaded cluster recorded outages of meters that had supply
- [init-fails-at-first-timeout](bugs/init-fails-at-first-timeout.md): `cluster init` failed at one timeout
- [abandoned-reports-block-reads](bugs/abandoned-reports-block-reads.md): Abandoned reports blocked all reads of events
- [changes-file-waits-for-heal](bugs/changes-file-waits-for-heal.md): During a network partition, `--changes` could not move a meter that has a report interval
- [client-reconnects-on-slow-link](bugs/client-reconnects-on-slow-link.md): Clients with 10,000 views reconnected without end at 2 Mbit/s
- [console-area-omits-sheds](bugs/console-area-omits-sheds.md): The page of a substation or region said "Rules 0" above a shed
- [console-dialog-blocks-sign-in](bugs/console-dialog-blocks-sign-in.md): An invisible dialog blocked the sign-in form
- [console-incomplete-list-after-heal](bugs/console-incomplete-list-after-heal.md): A region's substations stayed incomplete for 30 s after a heal
- [console-layout-and-dialog-faults](bugs/console-layout-and-dialog-faults.md): Small faults of the console's layout and dialogs
- [console-pager-skips-pages](bugs/console-pager-skips-pages.md): Previous and then Next skipped a page
- [console-reconnects-late](bugs/console-reconnects-late.md): The console reconnected up to 20 s after its node had returned
- [console-timeline-first-duration](bugs/console-timeline-first-duration.md): A timeline row showed its first event's duration for all
- [console-trend-dates-backfill-by-arrival](bugs/console-trend-dates-backfill-by-arrival.md): A meter's trend drew backfill as present load
- [console-trend-hides-degraded-steps](bugs/console-trend-hides-degraded-steps.md): A trend drew held values as measured load
- [copies-of-an-old-partition](bugs/copies-of-an-old-partition.md): Three faults in the copies of an old partition
- [first-request-of-a-command-times-out](bugs/first-request-of-a-command-times-out.md): A command failed on busy cores, although its node answered
- [history-reads-during-a-change](bugs/history-reads-during-a-change.md): Reports and filtered followers were wrong during a topology change
- [hivemq-withholds-messages](bugs/hivemq-withholds-messages.md): With HiveMQ, an unknown meter or an unreachable site stalled the MQTT source
- [interval-read-as-offset](bugs/interval-read-as-offset.md): A mapped interval was saved with its end as the offset
- [invalid-token-file-cancels-revocation](bugs/invalid-token-file-cancels-revocation.md): An invalid token file kept a revoked token
- [last-gasp-at-end-of-backlog](bugs/last-gasp-at-end-of-backlog.md): A last gasp at the end of a backlog was no outage for 6 s
- [late-effect-restores-shed](bugs/late-effect-restores-shed.md): A shed that took effect late restored itself
- [manual-shed-logs-blocked-restore](bugs/manual-shed-logs-blocked-restore.md): Each manual shed added a "restore, blocked" decision
- [merge-restores-view-without-parents](bugs/merge-restores-view-without-parents.md): A merge left a transformer without a substation or region
- [moved-view-loses-unknown-state](bugs/moved-view-loses-unknown-state.md): An unknown state turned `restored` under another wildcard rule
- [mqtt-sessions-start-behind-backlog](bugs/mqtt-sessions-start-behind-backlog.md): An MQTT source that started behind a backlog lost readings, or stopped for every site
- [names-that-no-action-can-address](bugs/names-that-no-action-can-address.md): A rule named `..` and a transformer `*` could not be operated
- [python-followers-fill-executor](bugs/python-followers-fill-executor.md): Python followers blocked the client's posts and links
- [quota-forecast-misses-growth](bugs/quota-forecast-misses-growth.md): A change passed the comparison of quotas, and expired half of the readings
- [rebooted-meters-search-whole-history](bugs/rebooted-meters-search-whole-history.md): Rebooted meters searched their whole history
- [reconciliation-resets-healthy-rules](bugs/reconciliation-resets-healthy-rules.md): A reconciliation reset the rule states of healthy sites
- [replacement-expires-history](bugs/replacement-expires-history.md): The replacement of a dead node expired the oldest readings
- [report-scans-whole-log](bugs/report-scans-whole-log.md): Reports timed out once the event log was long
- [returning-meters-starve-feed](bugs/returning-meters-starve-feed.md): The return of moved meters delayed the sheds of other transformers
- [reused-transformer-id-keeps-former-region](bugs/reused-transformer-id-keeps-former-region.md): A transformer whose id was used again stayed below its former region
- [revoked-token-long-poll](bugs/revoked-token-long-poll.md): A revoked token's long poll got events for 30 s
- [short-outage-before-freeze](bugs/short-outage-before-freeze.md): An outage just before a move was not logged
- [silence-around-lost-feed](bugs/silence-around-lost-feed.md): A silence around the loss of a meter's feed is not logged (open)
- [snapshot-repeats-after-slow-transfer](bugs/snapshot-repeats-after-slow-transfer.md): A slow snapshot was followed by another
- [takeover-beside-readdressed-site](bugs/takeover-beside-readdressed-site.md): A takeover overlooked a running site with new addresses
- [takeover-time-ignores-damaged-segment](bugs/takeover-time-ignores-damaged-segment.md): A takeover's time did not allow for a damaged segment
- [unbounded-queues](bugs/unbounded-queues.md): Queues and maps without a bound
- [unkeyed-records-stay-fresh](bugs/unkeyed-records-stay-fresh.md): A slow meter stayed fresh behind a dead Kafka source
- [unknown-meter-leads](bugs/unknown-meter-leads.md): Two ways to lose the readings of unknown meters
- [unread-websocket-stays-open](bugs/unread-websocket-stays-open.md): A WebSocket that never read kept its TCP connection
- [abandoned-long-poll-keeps-slot](bugs/abandoned-long-poll-keeps-slot.md): An abandoned long poll kept its slot for 30 s
- [clock-step-during-kafka-start](bugs/clock-step-during-kafka-start.md): A step back of the wall clock could delay a Kafka source's start
- [command-line-follower](bugs/command-line-follower.md): `events --follow` omitted outages, and stayed on an isolated node
- [failed-backup-leaves-files](bugs/failed-backup-leaves-files.md): A backup that failed on a full disk could not be repeated in its directory
- [import-stops-after-setting-change](bugs/import-stops-after-setting-change.md): An import stops after a change of the settings
- [listing-forgets-skipped-loss](bugs/listing-forgets-skipped-loss.md): A listing's last page reports no loss, although an earlier one has skipped readings
- [merge-ends-outages-of-moved-meters](bugs/merge-ends-outages-of-moved-meters.md): A merge of topology changes ended the outages of moved meters
- [mqtt-broker-crash-loses-unknown-meters](bugs/mqtt-broker-crash-loses-unknown-meters.md): A broker's crash silently lost the readings of unknown meters
- [mqtt-value-fresh-after-dropped-message](bugs/mqtt-value-fresh-after-dropped-message.md): A slow meter's old value was fresh after the broker dropped its next message
- [outage-in-source-backlog](bugs/outage-in-source-backlog.md): An outage in a restarted source's backlog was missing, or nine times too long
- [python-long-poll-times-out](bugs/python-long-poll-times-out.md): Python's `read_events` failed with a `wait_ms` above 10 s
- [reads-before-relink](bugs/reads-before-relink.md): Reads after a heal used the former links without a flag
- [replaced-transformer-restarts-outage-time](bugs/replaced-transformer-restarts-outage-time.md): A replaced transformer's outage can have a later `since_unix_ms` (open)
- [resends-repeat-slow-lookups](bugs/resends-repeat-slow-lookups.md): Resends keep every look-up slower than their timeout
- [scan-during-swap](bugs/scan-during-swap.md): A scan counted some meters twice while others took their place
- [seals-exhaust-small-heap](bugs/seals-exhaust-small-heap.md): Overload exhausted a small heap
- [second-last-gasp-splits-outage](bugs/second-last-gasp-splits-outage.md): A second last gasp split an outage
- [site-unreachable-during-handover](bugs/site-unreachable-during-handover.md): A read of the event log lacks a site during a planned handover
- [timed-restore-ignores-overdue-meter](bugs/timed-restore-ignores-overdue-meter.md): A timed restore did not wait for an overdue slow meter
- [unknown-time-stays-with-transformer](bugs/unknown-time-stays-with-transformer.md): A moved meter's unknown time stays with its former transformer (open)
- [failed-export-truncates-file](bugs/failed-export-truncates-file.md): A failed export truncated the former file
- [former-release-opens-upgraded-directory](bugs/former-release-opens-upgraded-directory.md): Release 0.3.0 started on upgraded data directories
- [removed-transformer-in-two-regions](bugs/removed-transformer-in-two-regions.md): A removed transformer counted in two regions
- [restore-omits-acknowledged-loss](bugs/restore-omits-acknowledged-loss.md): A restore of a 0.3.0 backup did not name an acknowledged loss
- [takeover-from-backup-revives-rule](bugs/takeover-from-backup-revives-rule.md): A takeover from a backup revived a removed rule
- [upgrade-changes-carried-fields](bugs/upgrade-changes-carried-fields.md): An upgrade changed energy_wh and the age fields
- [test-waited-for-a-failed-proof](bugs/test-waited-for-a-failed-proof.md): A test waited for a proof whose only request had failed
- [release-seeds-readings](bugs/release-seeds-readings.md): Seeds of readings, history and moves that fail on the release candidate
- [release-seeds-views](bugs/release-seeds-views.md): Seeds of the last sweep before 0.3.1: views and rules
