# Held values

## Problem

In 0.1.0 every newest event made its source live. On a local cluster of three nodes, a transformer read `fresh` after a
backlog that was 12 s old, after yesterday's readings, after one backfill batch of a lost feed, and with 2,147,483,647 W under
250 kVA. A region was `fresh` while a feed with 5% of its meters had stopped, because a silent source left the proof.

## Telling a delay from a wrong clock

Owner time minus timestamp is delay plus clock error, so only its changes mean anything. `SourceClocks` keeps a baseline per source.

| Option | Result |
|---|---|
| Compare the timestamp with the wall clock | Holds every meter with a wrong clock for ever. Used only where the timestamp is the sequence |
| Compare with the previous event | Needs no state, but misses a gateway that falls behind by 0.7 s per reading |
| A baseline and a reference event in each row | 96 to 112 B per meter. Not built |
| The lag in 16 spare bits of the activity time, and a 24 B record only for irregular sources | Chosen. Rows keep their size, 0.1.0's rows have a baseline without conversion, and a moved source needs no rebasing |

- A step backward cannot be a delay, but it is also how yesterday's reading with a new sequence looks. It is held until steady.
- One step forward is accepted, since that event is newer than one that was live. A second in succession is a replay.
- A stopped clock keeps its baseline: a coarse clock returns to it, and the first event of a backlog may repeat a timestamp.
- "Steady" is 10 s within 1/16. A backlog that drains more slowly is a constant delay, which only a feed reveals. These thresholds are reasoned, not tuned.

**Wrong guess:** that owner time is continuous. After a restart of all replicas it advanced by exactly 12 s. After a longer outage
that hid a backlog's delay, so it now advances by the median wall clock if that is more. After a shorter one it held every meter for
10 s, in a tenth of the ground-truth simulation's seeds, so the baselines now move by the excess. Accepting every timestamp near
the wall clock would also have cured that, but accepts a fast clock's backlog.

## No-data values

Holding such a value would leave 2 GW in the sums and count an overload, so the reading is rejected. A list of codes alone misses
scaled ones and refuses a real 65,535 W. A multiple of the rating alone misses unrated transformers, and loses readings when the
rating has the wrong unit. The grid combines both, with floors of 1 MW for codes and 10 MW otherwise. The check is a separate pass
over the decoded columns, which reads a row only for a large value.

## Feeds

Owner CPU time to lose or restore one feed in a partition of 83,300 meters, with publishing; the best of 100:

| | One of 2,000 feeds | One feed with 82,000 meters |
|---|---|---|
| A pass over all sources (0.1.0) | 847 µs | 4.6 ms |
| A linked list per feed, sorted because replicas must agree on the order | 8 µs | 7.6 ms |
| The list, or the pass from 1/16 of the sources up (chosen) | 8 µs | 4.4 ms |

With the list alone, 2M meters behind one feed on an overloaded machine kept losing and restoring it, and the list took a quarter of the loop.

A full feed table merges its longest-lost feed into one shared lost feed. Wider ids would have removed the limit, but also the bound
on the owner's periodic work per feed. Dropping the feed would have made its views fresh.

## Cost

`PartitionBenchmark`, ns per reading or row as owner / follower. The machine was overloaded, so both versions ran at once on one
core and only the ratios mean anything. One run each; "after" also has the new sequence tracker and two-time proofs.

| | 0.1.0 | After |
|---|---|---|
| `readings ordered 16000` | 100 / 30 | 101 / 28 |
| `readings random 16000` | 347 / 72 | 382 / 78 |
| `readings random 400` | 933 / 82 | 1,022 / 90 |
| `inputs 7000 20` | 343 / 45 | 328 / 48 |

A view's row grew from 22 to 29 values, and random batches copy and compare one for nearly every reading. A logged row takes 8.1 B
instead of 7.1, because its mask is longer.
