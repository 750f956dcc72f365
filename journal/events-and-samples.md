# Events and samples

## Problem

5,740 meters were dark for almost four minutes, and twelve seconds after they returned nothing recorded it. An outside recorder misses whatever happens in a site that is cut off, so the owners
must record. They may spend 5% of the CPU, and no task of over 10 ms, also when 600,000 meters go dark at once.

## Where transitions are found

The options were compared by reasoning; only the last was built.

| Option | For | Against |
|---|---|---|
| In the state machine, as each reading is applied | Exact: every replica derives the same events, and none is missed | A test per reading on the hottest path. A lost feed or a silence changes a whole partition in one entry, which would then also encode its events. Application code would decide the bytes of a segment |
| The owner polls every view | No hook at all | 40,000 views at 10 Hz are 400,000 row reads a second, for a delay of 100 ms |
| **The owner rescans a view when a trigger field changes, and logs the differences from a replicated record** | One mask test per published view. The work is sliced: 4,096 actors and 512 transitions per task | A condition shorter than 50 ms, or wholly inside a failover, is missed |

The record is the set of periods that have started and not ended. A new owner compares the graph with it, so a failover needs no handover. It moves with an actor, and a frozen actor has no transitions, so
starts and ends alternate across moves. An end event carries its start, so a report reads one row per interruption and joins nothing.

## Where rows are kept

The streams are two more kinds of segment in the partition's one catalog. Copies, repair, standbys and backups needed no new code, apart from a filter on the kind in eight places. A catalog for each stream would
have tripled the protocols' state.

Rows stay in the partition that logged them. Moving them with an actor, as readings are, would make a move wait for 400 days of history and invalidate cursors. The price is that each read asks every
partition. A request by view therefore first resolves the view into a set of keys, 54 KB for a region, which owners cache by digest.

A cursor has an event number and the lineage of the version history for each partition. Numbers are reused after a rollback, which the lineage reveals.

## Stale intervals

Values are polled, but a poll can miss a short stale span. The sampler therefore counts a view as stale between two polls unless the first poll's proof lasts until the second. A new owner has seen only part of
its first interval, and records it as stale. That blanks a minute of each transformer's trend at every failover; logging partial summaries would need a write per second and view.

## What failed

| Guess | What happened |
|---|---|
| The count of dark meters is a sufficient trigger | One meter returned in the batch in which another sent its last gasp, and the count stayed. The storm test found an outage dated 1 s late. The silent count and power are triggers too, and views with a reporting dark meter are verified every 100 ms |
| The transformer's own outage field can drive its events | Meters that have never reported are dark, so every transformer would log an outage when a cluster starts. A view's test now gets the number of its sources that are in the condition |
| Silence is an outage | After a restart or a restored feed every meter is silent. A start now waits for one silence timeout, and the time before it is unknown |
| An event's site is that of the node that reads it | It changed after a takeover. It is now the partition's home site |
| Rows can be built when a transition is applied | Every replica then hashes and packs each event on its loop. With the checks of dark transformers that had not changed, recording took 7.6% of the loops' CPU in a storm. A batch is now a plain copy, whose rows are built by the seal or a read, and only changed views are verified: 1.9% of the servers' CPU. The two figures are from different storms, and the changes were not measured apart |
| A gap belongs to its partition | A meter that moved just after a gap, or whose split was lost with its site, took its silence to a partition without that gap, which logged an outage. The tester saw 600 of them. The gap's end now moves with a silent source |
| A page may scan 262,144 events | With the search for a region's views and a second request for owners that lacked them, a first page took 483 to 614 ms. A new scope is now sent at once, and the scan gets what remains of 120 ms: at most 270 ms in one run. The two were not measured apart, and a sparse filter still reads every event, over more pages |
| A substation's outage can be a condition of its own | It cannot tell a restart from an outage, because it has no sources. The console groups transformers' events instead |

## Figures

[Events, trends and reliability](../docs/events.md#performance) has the measurements.
