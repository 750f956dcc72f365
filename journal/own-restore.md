# A shed and its restore

**Problem.** A shed that de-energized its rule's meters read 0 W, and the rule restored: 17 breaker cycles in 180 s. With few last gasps it stayed
blocked for ever instead. Disarming, renaming or removing the rule discarded its state. No workload let a command change the load, so no oracle saw any of it.

## Where the former power is kept

| Option | Verdict |
|---|---|
| A field of each meter | 16 bytes in the hottest row, only for power, and "since the shed" needs the meter's clock |
| Totals at the shed: the dark count and a histogram | A vacant house that starts to draw power cancels a factory that went dark |
| In the sources' partitions | Needs its own log entries, expiry and transfer in moves |
| Read it from the store at each scan | A look-up per dark meter per second, and history can be missing |
| Every source in the rule's state | 5 MB for 500,000 meters, above the limit of a log entry |
| **A priority sample of 4,096 sources in the rule's state** | Chosen. Exact for transformers and most substations, 45 KB at most, mergeable across partitions, and independent of owners and moves |

Only the last was built. The estimate gets a margin of four standard deviations. In `ShedBaselineTest`, with 200,000 log-normal loads, none of 60
estimates is too low. They are too high by less than 0.5%, 3.5% and 9% of the whole load, with 0.01%, 5% and 50% of the meters off.

Counting a meter as off below 5% of its former power was rejected: a spike that ends looks the same, and its restore would wait 15 minutes.

After a lost history the record is discarded, because a later shed may be lost with it. The restore then waits for `restore_after_ms`.

## Partial sheds

The first version counted only meters that were silent or at 0 W. A disconnect relay that draws 2 W, a load limit or a switched water heater still cycled the breaker.

| Option | Verdict |
|---|---|
| Every meter counts with at least its power at the shed | No natural fall could restore. Not built |
| The fall of the view's sum | A rise elsewhere hides the shed, and a topology change shifts the sum. Not built |
| **Each meter's fall until `shed_effect_ms` after the delivery, logged once** | Chosen. A later fall restores as before |

A natural fall in that time sends the same readings, and now waits for `restore_after_ms`. Varying loads make the sum of falls too high, by an amount that was not measured.
A demand that rises behind a load limit stays invisible, and can cost one further shed. The default of 30 s is a guess at a head-end's delay.

A shed of release 0.2.0 has no record, and was first treated like a lost one, so no value restored it after an upgrade. It had no `shed_effect_ms`, and now restores unless a meter is off.

The special case for meters that are off remains, because a meter can go dark at any time. Workloads whose webhook changes no load set `shed_effect_ms: 0`, so their oracles are unchanged.
The `closed-loop` workload has the three kinds of receiver.

## Falls below zero

A sample by weight bounds a fall to 0 W, but not one below: a house at 0 W is never drawn, and can fall by 9 kW.

| Option | Verdict |
|---|---|
| Give each source a least probability | The error has no bound, since one undrawn source can have any fall. Not built |
| Count every present export as the shed's | Safe, but a region with solar panels would never restore by value. Not built |
| Record the sum of the undrawn exports when they are settled | Needs to know which undrawn sources have reported, which is the list that the sample avoids. Not built |
| **Count the present exports, less a sampled lower bound on their former part** | Chosen. The present ones are known exactly, and the former part is bounded by the sampled weight |

Sources that the baseline has exactly, which are all in a view of up to 4,096, need none of this. In `ShedBaselineTest`, with 200,000 meters of which a third export,
none of 60 estimates is too low. I guessed an excess below 5% of the absolute load, and measured 5.02% without any shed meter, from the two margins.

## Slow meters

Delaying the one record by the longest report interval would let one 15-minute meter make every fall of its neighbours the shed's, and would still miss a meter that is held then.
So each source is settled by itself, in incremental entries.

## The timeout

It counts from the start of the wait, which is logged, and not from the shed. Otherwise a gateway that stops for 7 s, an hour into a justified
shed, would restore the load at once. It does not run while the meters that still report exceed the shed threshold.

## Edits

Refusing to remove a rule that has shed would break `rules: []`, which is how an operator stops all commands. Letting the removed rule send its restore
later would surprise that operator. So its state stays listed and alerts, and sends nothing unasked. States are keyed by rule and view, as a receiver keys them.

## Late answers

A receiver that answered after 1.3 s never confirmed anything, because each attempt ended after 1 s. One long attempt would let a single lost
connection use up the command, so attempts overlap. An answer counts only until 1 s after the expiry: a receiver that was paused
may ignore the expired command and still answer 204. The JDK's HTTP client connects only to a name's first address, so the sender now uses Vert.x's.
