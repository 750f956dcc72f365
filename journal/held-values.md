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

**Wrong guess:** that the baseline need follow a slow clock only beyond a lag of 3 s, at 1/512. Every slow clock then ends at the
3 s that a held source must return to: in the cluster verifier, clocks 1% slow stayed held for 20 s after a site's restart. The
baseline now follows from 1 s on, by 1/16 of the elapsed time minus the event's own rise, so a growing backlog does not move it.
That adds a few arithmetic operations to the common event (not measured). Rejected by reasoning: following from 0, which puts early
events of a source with jitter on the rare path, and following only on the rare path, where a short stall would send every source at once.

**Wrong guess:** that any event within 3 s can be the reference of the 10 s wait. The last events of a backlog are up to 3 s late,
so the 1/16 test failed and the wait doubled, in 7 of 2,500 ground-truth seeds. A fall of the offset now replaces the reference at once.

A reference that was 676 ms late survived that rule, because its successors' jitter kept the fall just under the tolerance of 625 ms
for 5.6 s (seed 8110204). The meter was held for over 14 s. In the first 3 s, a fall of half the tolerance now replaces the reference.
A wider tolerance would accept a backlog that drains faster, and replacing it at every fall lets jitter restart the wait.

**Wrong guess:** that the last entry is as old as its arrival. A paused follower read a buffered entry, was elected, and continued the
owner time from it: 15.5 s became 49 ms (seeds 8140234, 8080997, 8130583 and 8080567 of 15,000). Dark meters stayed live and a backlog
counted as current. The median wall clock would show only pauses over its tolerance of 3 s, and one of the four lost 2.4 s. Each replica now
keeps the highest owner time minus its monotonic time over recent entries. That bound decays by 1/16 of the time in which both clocks
advance, so it follows a slower owner, and does not decay in a pause or in the backlog after it.

### Late readings that passed as current

2 of 50,010 seeds ended a silence with a late reading.

| Seed | Wrong guess | Change |
|---|---|---|
| 50002928: 18 s late, 30 ms after its predecessor | That one short step shows a stopped clock | A clock has a rate: unknown, running or stopped. A running clock needs two short steps in succession. Only a numbered event can have a stopped or coarse clock, and within 30 days of the wall clock only a step of 0 is short |
| 50027848: 7.1 s late, after a step forward of 1.7 s | That one baseline can measure both rises and falls. It followed a fall at 1/16 so that a replay showed, and so hid as much of the next delay | The baseline falls at once. A separate, decaying sum of its falls detects a replay, and undoes a single far-future timestamp |

A row still needs no more than its 16 bits: a negative lag there is a fall. A moved source had also lost its lag, which raised its baseline.

**Wrong guess:** that an unknown rate needs a step of exactly 0. A clock that counts readings was then held if an outage followed its
first one, in 5 of 2,400 seeds. One event cannot tell it from a reset clock whose second reading is late, and a wrong clock must stay live.

### The wait after a backlog

Every held source waited 10 s for a steady offset, although only an offset over 6 s above the baseline can be a constant delay, and
only if no timestamp has decreased. The others now wait 4 s at the same 1/16, and a coarse or counting clock does not wait. A wait
of 4 s for all was rejected: in a trace of an overloaded cluster, backlogs had plateaus of that length.

That trace also showed why views can stay degraded after a site's restart in `verify cluster`. Its gateways derived timestamps from a
tick count, and skipped the ticks for which they were blocked. Their meters' clocks therefore lost time during an outage: 50 to 85 s in
the trace, on a machine at three times its capacity. A loss of over 6 s equals a constant delay, and still takes 10 s.
Seed 5002's own slow heal was not traced. On a quiet machine, the slowest of six rollbacks then healed in 4.1 s.

Later seeds held timely sources for other reasons:

| Seed | Cause | Change |
|---|---|---|
| 72000375 | A source in a staged import missed the shift of the baselines after a restart | The import applies the shifts since its staging |
| 70004671 | A step back of 6,058 ms passed as current, and jitter then took it over the limit | The part of a step back that no delay explains raises the baseline |
| 69001829 | A restarted follower knew two wall clocks, and its leader's was 127 s ahead | Followers probe every voter's clock |
| 70007218 | A median wall clock that was 230 s ahead measured an outage | The baselines move if the median steps back within 60 s |

## No-data values

Holding such a value would leave 2 GW in the sums and count an overload, so the reading is rejected. A list of codes alone misses
scaled ones and refuses a real 65,535 W. A multiple of the rating alone misses unrated transformers, and loses readings when the
rating has the wrong unit. The grid combines both, with floors of 1 MW for codes and 10 MW otherwise. The check is a separate pass
over the decoded columns, which reads a row only for a large value.

That row lacks the batch's earlier events, so a register that passed through a code within one backlog was rejected. Applying every
event to a copy would double the owner's work. Only a rejection that has read the row causes a second pass, with copies of those rows.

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

## A clock that does not count milliseconds, after backfill

In 2 of 15,000 seeds a meter with timely readings was held for 10 s after its gateway returned. Its clock counted readings, and
the test for a stopped clock measured the step from the last current event, which by then was over 30 readings old. It now measures
from the previous newest event, which includes backfill. Such a clock is still held for 10 s after an outage without backfill, if it
advanced by more than 64 meanwhile: one event cannot show whether that step is a fast source's interval in a backlog.

Site-loss seed 75751379 held such a meter after a move that took only 4.7 s. The newest of 21 waiting readings was applied first, and its
step exceeded the 17 that a stopped clock may advance in that time. The lag was 10.3 s, of which 5.7 s had accumulated without any delay.
Within 6 s of a current event, a clock that is known to be stopped may now advance by 1/16 of the elapsed time, up to 64.
