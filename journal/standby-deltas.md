# Deltas to standbys

**Problem.** A standby got every checkpoint whole, every 8 s: 24 B per meter, or 48 Mbit/s for 2M meters. The target for all traffic between sites is 80 Mbit/s.

| Option | Verdict |
|---|---|
| Only the rows that changed | Every meter reports four times between two copies |
| The log instead of checkpoints | 11.8 B per reading, which is more |
| A delta that knows the tables | It would have to follow every change of the rows and the snapshot |
| **A delta between two encoded snapshots** | Chosen. Each packed array has a header, and nothing else of the format is known to it. The holder rebuilds the exact bytes, so the checkpoint's checksum verifies it, and takeovers and backups are unchanged |

A column's values are predicted by the base's, or by the base's plus the change of an earlier column, which finds that a source's four times advance together. Ids and view definitions become copies.
The owner keeps the last copied checkpoint within the cache's share of the heap, and both ends work outside their event loops.

## Measured

Local and indicative: `bench steady --sites 2 --nodes-per-site 1 --meters 200000 --rate 100000 --sequences mixed`, with the sizes printed by a temporary patch.

| Per 8 s, for 50,000 meters | Before | After |
|---|---|---|
| Checkpoint | 1.19 to 1.26 MB | 0.46 to 0.54 MB: 9 B per meter |
| New segments | 1.57 MB: 8.1 B per reading | The same |

The wrong guess was that checkpoints were most of the traffic. Segments are: one of 8 s has four readings per meter, so each series' first values weigh heavily. They alone take 65 Mbit/s at 1M readings/s.
Predicting those from the previous segment was not built. The holder would have to seal every reading again, at about 240 ns each, to save an estimated 20 Mbit/s.

A later build, whose segments are encoded differently, sent 38 Mbit/s between two sites with half the fleet, in two local runs. A run before the deltas had sent 58. Four sites were not measured.

**A failure.** The request for the delta added a round trip, and `StandbyFaultTest` exceeded the lag limit after a short cut. It now runs beside the measurement of the round trip.
