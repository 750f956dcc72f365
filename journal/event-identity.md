# Event identity

## Problem

In [0.1.0](sequence-tracking.md) every reading without a sequence left a gap, and gaps were kept by count. Checks from outside
found three consequences.

- Real gaps were displaced by the empty ones. Of 30 one-minute outages, backfilled in order, 420 of 900 readings expired.
- All meters filled their 192 B blocks in the same cycle. At 1M readings/s the cluster stalled after 188 s. The tracker alone shows
  it: cycle 95 costs 2,000 ns per event, and the others 170.
- Only a used sequence with the highest timestamp ever was a conflict. A wrapped counter was saved as late, and the meter froze.

## Representation

Exact history costs 2 B per reading with jitter: 3.6 KB per meter and hour, or 1.8 GB for a node. So something must be forgotten,
and the steps in which nothing is missing are the cheapest to forget. Only the last option of each group was built.

| Question | Option | Verdict |
|---|---|---|
| An old event inside a usual step | Answer `duplicate` | An off-schedule last gasp would be acknowledged and lost |
| | Answer `expired` | Never wrong |
| The latest 16 steps | Move them to the history at each gap | 32 B per skipped reading, where the gap itself takes 6 |
| | Keep short gaps in the ring until they leave it | A reading that is a cycle late never reaches the history |
| The history | One block per source, decoded whole | The work grows with the block, which made backfill cause elections |
| | Sorted pages of 64 B in slabs by size class | A binary search and one page per event; no object per source |
| Ageing | A timer, or compaction when a block is full | Falls due for all sources at once |
| | By the event's timestamp | A three-hour backlog would be too old on arrival |
| | By each page's last change; an allocation compacts its own source and two others | The work follows the allocations |
| Counters mixed with timestamps | Reject the odd kind | A meter whose first reading is the odd one is refused until its generation rises |
| | A history for each value of "has a sequence" | An explicit sequence that equals the timestamp would count twice, and 0.1.0's state has no such flag |
| | A history for the sequences from 2^40 to 2^42, and one for the rest | The identity is unchanged, and old state splits by value |
| Contradictions | The lowest and highest timestamp | One far-future timestamp disables the test |
| | Up to four ranges of sequences with their timestamp bounds | The common event extends the last range through the row alone |
| 0.1.0's state | Convert a partition at its first new entry | All sources at once |
| | Convert a source at its first rare event | A counter without gaps never needs it |

A backlog from a topic without keys can deliver every sixth reading first, with a perfectly usual step of 12 s. Two rules protect
it. Steps stay exact while the clock offset changes, and the usual step rises only after an hour.

## Measured

The tracker alone, 100,000 sources in handle order, a step of 2 s, 0.5% skipped. One run each, on a machine that other work had
nearly saturated, so only the large ratios mean anything.

| | ns per event, 0.1.0 | Now | Snapshot bytes per source, 0.1.0 | Now |
|---|---|---|---|---|
| Counter, none skipped | 26-28 | 4-40 | 9 | 20 |
| Timestamps with jitter | 160-188 | 28-67 | 158-205 | 75 after 20 minutes |
| The same, an hour behind | 173-191 | 44-78 | 158-205 | 80 |
| Microseconds as explicit sequences | 309-340 | 898-1,163 | 237-249 | 613 |

Over six simulated hours with jitter, the snapshot was 112, 165, 176, 177, 177 and 177 B per source.

## Wrong guesses and what is left

- The first version called every event delayed whose timestamp was over 12 s from the wall clock. A fleet with a constant latency
  then kept exact steps for ever: 460 to 850 ns per event and 650 B per source. The row now holds the recent offset.
- Late events that landed in the ring pushed their predecessors into the inexact run, so a retry of a backfill's end expired.
- The simulator found a counter that wraps under a stopped clock. Equal timestamps had counted as late.
- It also found a reset of counter and clock whose sequence fell into an old gap.
- Sources that start together filled their rings together, and all learned their usual step in the 17th cycle. That looked
  harmless on the tracker alone, but a profile of a loaded node with 2M meters showed half of its samples there for 15 s. A sentinel
  in the ring now spreads the learning over eight cycles.
- Steps that must stay exact left the ring one at a time, so every event of a backlog was a rare one: 370 to 730 ns. They now
  leave a ring at a time: 200 to 370 ns, with compaction at the budget.
- Irregular explicit sequences got slower and larger, because each step may hide a reading and is now kept up to the budget. Their
  timestamps could tell which steps are usual, at the price of a second ring.

## Contradictions that one event does not show

- A clock that counts from boot repeats its timestamps within the bounds of a range, so after a reset only the range's ends were
  conflicts, and the readings between them got `duplicate`. A timestamp per event is unbounded state. Instead the header keeps the
  lowest conflicting timestamp and the head at that time; the common event invalidates it by advancing the head. A plain flag would
  also have refused every resend after an ordinary reset, whose timestamps are lower.
- The ground-truth simulation sent an old reading with a far-future sequence as backfill, and it replaced newer ones. It is now a
  conflict. A fixed distance alone would refuse a sequence in microseconds after a clock step, so the limit follows the source's rate.
- Forgetting the conflict at the next head was wrong. A restarted counter passes the former head, the range then spans the rejected
  timestamps, and a request that was retried after a failover got `duplicate` for readings that were never counted: 2 of 15,000
  seeds. Splitting the range needs a rare event at that moment, and the limit of four ranges would merge the halves again. The
  header now keeps the conflict with the former head's timestamp, which no saved event below that head exceeds.
- An event of the other kind of sequence was shown if it was within 60 s of the wall clock while the head was ahead, on the guess that a
  gateway had stamped it. A delayed reading of the same fast clock looks the same, and replaced a newer one (seed 50023796). The counter
  reset in that trace was incidental. The undecidable case is now a conflict, and the event is late if it is within 6 s of the head.
- After a reset on a clock that counts from boot, the sequences below the first saved one were late events. They extended its range, which lost
  the one exact timestamp that would have shown the reset. Such ranges no longer merge upward. Refusing those late events was rejected: a
  backlog from a topic without keys looks the same. A hash of the first event's values would cover a stopped clock, but would turn a resend with
  corrected values, which is a duplicate, into a conflict.
- The conflict belonged to the source, and only to its active history. One reading without a sequence erased it, and resends of rejected readings became
  duplicates (seed 70007375). So did a new generation, a second reset, or passing the head on a clock that counts from boot. Each history now keeps
  bounds on all its conflicts, inside which only an exactly known timestamp is a duplicate.

## A backlog that fits in one sample

Seed 50031349 lost a first attempt 4 ms before a saved timestamp, 21 readings later. The delay was tested only on the event that pushed a step out
of the ring. A backlog of 17 readings that began in an unfilled ring had caught up by then, so it and its predecessors became an inexact run. A flag in
the row now records any delayed event of a sample. Without a backlog the input stays undecidable: the histories (1314, 2448, 3507) and (1314, 2452, 3507)
give the same state 16 usual steps later, and need different answers.
