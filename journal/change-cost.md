# What a topology change costs

**Problem.** In the storm on 120 virtual servers, a move of 50 transformers took 8 to 35 s, and 8 of 24 finished. The limit is about 1 s: 15 round trips of up to 80 ms. Moving meters count as
unreachable 1 s after their freeze, and a region is stale from the first activation to the last, so those two periods matter more than the total.

## The read

The command read the ancestors of all 2,500 listed meters, found that the file also changes views, and then read all 40,000 transformers with their links, four partitions at a time.
That took 1.9 s in the simulator without any CPU cost. Each reply of the first read also listed all rules of its partition.

| Option | Verdict |
|---|---|
| Keep the topology in the editor between changes | Only the benchmark reuses an editor, so no user would gain |
| Read all views in parallel | Fewer round trips, but the bytes and the planning still grow with the grid |
| Read the affected substations completely | About 5,000 transformers for 50 moves, and every partition would get all their addresses |
| Sample one input per site of every listed view | Needs no help from the application, but a region's samples have substations with samples: five rounds |
| **Sample one input per site of the affected substations** | Chosen. The application names that type (`TopologyChanges.Grouping`) |

The sample shows in which sites a substation has transformers, and that decides every link above them. If the application's result relinks a sampled transformer, or adds, removes or moves
another view, the sample proves nothing, and all views are read as before. `ChangeCostTest` compares 120 random files with the whole topology; 110 were planned from a sample.
A longer run on five other grids, with 750 files, agreed too. On a sixth, with `region_inputs=substations`, a region stayed where the whole file would have moved it: its site had none of
its substations, only most of its meters, and then lost that majority. A sample counts no meters, and neither does the plan of a file that only moves meters. Links and values are not affected.

| Simulated move of 4 transformers | 400 transformers, 12 partitions | 3,200 transformers, 18 partitions |
|---|---|---|
| Round trips of the plan | 3 | 3 |
| Views and remote inputs read | 73 | 90 |
| Bytes that the command receives | 11,308 | 18,757 |
| Views in the edits; their bytes | 49; 5,283 | 53; 6,677 |

Every partition is still asked three times, because no partition knows the parents of its views in its own site.

## The locks

A change locked every partition. It now locks those that it edits, each site's first, and the coordinator of any change that could still commit. This saves no round trip, and in the storm
about a third of the lock entries; its gain was not measured.

The first partition alone does not exclude two changes: a third one can take that lock and stop, which hides the earlier holder. So a change confirms the lock after it has locked its
coordinator. The first version confirmed it while staging. `CutChangeTest` showed that a site could then no longer finish its own change after a cut.

## The freeze

| | Before | Now |
|---|---|---|
| Commits in sequence from the freeze to the release | 9, with the map's gossip between two of them | 5: import, seal, catalog, activation, release |
| A site without moves of its own | Logged the delegation twice and its release twice | Omits both phases |
| Activation | When gossip brought the map, in each site independently | On a request, once every site has published the version |
| Export of recent readings | On the thread of the look-ups | On its own, as is the copy of older readings |
| A site's coordinator finds and dials its owners | While the meters are frozen | From the preparation on |

In the storm no meter moves within its site, because a transformer that stays in its site keeps its partition.

The barrier before the activation had three versions. A timeout of 1 s, and then one of 10 s, failed `TopologyChangeTest`: after a cut, a site must activate before the feeds of its frozen meters expire.
A short timeout would make every region stale whenever one site is slow. The barrier now tells the two apart: it waits up to 10 s while some replica in each other site answers within 300 ms.

Requests for the activation replaced a rule that a restored partition needs, since its coordinator may have finished. Such a partition still activates by itself.

## Slow partitions

A step before the commit failed after 3 s, so that the command could plan without a site that was cut off. On overloaded nodes that restarted the change, and with the whole read: one change
took 102 s on 8 shared cores. A step now continues for up to 12 s while a replica of its partition answers. A reconciliation that a slow change triggers ends before it lists retained exports.

A barrier's entry still waits behind the readings before it in the log. On the 120 servers a site's seal took 62 ms at the median, so no priority was built.

## Results on 120 virtual servers

One run each. Each run has all changes that had landed by then, also in other parts, so the table does not show what one of them gains alone.

| | At the start | With the sample, the barrier and the omitted delegation | With all of the above |
|---|---|---|---|
| Changes that finished, of 24 | 8 | 24 | 24 |
| Shortest; median; longest, s | 7.8; 12.8; 35.5 | 1.9; 4.1; 8.0 | 1.4; 1.8; 2.7 |

The steps of the last run, as the median and the highest time since the coordinator's start. The commit came 0.74 s after the command's start, and its plan took 0.37 s of that.

| Step | Median, ms | Highest, ms |
|---|---|---|
| Readings prefetched; the freeze starts | 200 | 413 |
| All partitions frozen | 374 | 842 |
| States imported | 582 | 842 |
| All sites activated | 861 | 1,358 |
| Finished | 1,056 | 1,816 |

**What stands in the way.** A meter is frozen for about 0.7 s, of which five crossings between sites take up to 0.2 s. Each of the other steps waits for the slowest of about 20 to 60 busy owners.
States still travel through the coordinator; sending them directly would save one crossing. Each change also gives every node three new maps of each site.

In one more run, two sites were cut off for 15 s, and the change that met the cut finished 7 s after the heal. During a cut, the command reads all reachable meters before it learns that
its file needs the other sites, and that attempt took 13 s. The other 23 changes took 1.5 to 4.0 s.
