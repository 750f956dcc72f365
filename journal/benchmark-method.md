# Measuring lag and correctness

## Problem

View lag is the time until a region view includes a given reading. A region row holds only sums, minima and maxima,
so it does not say which readings it includes. The obvious method, comparing `reading_count` with the number sent,
hides a slow partition: with nine partitions per region, one that is stalled for 900 ms shows as 100 ms. The
product's own `age_ms` is no evidence either, because it is the thing under test.

## Options

These were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| A counter per marker meter, each in its own bit field of `energy_wh` | A meter's energy has 37 bits. Nine partitions get 4 bits each, and at 200 ms per marker the counters wrap after 3.2 s, so a 30 s partition is ambiguous. 20M meters need 33 fields. Other meters could not move their energy, which makes the traffic cheaper than real traffic |
| One bit per outstanding marker | Exact, but a bit can be reused only after every subscriber has seen it. That closes the loop, and needs feedback between machines |
| Bit fields that rotate over the partitions | Compares totals again: a stall longer than one turn is capped at that turn |
| A marker field in the actor types | Measures another application than the one that ships |
| **The marker's number as its voltage, read from `min_voltage_mv`** | Chosen |

The minimum over all marker meters is the one that is furthest behind. It needs no feedback, does not wrap for 68
minutes, allows any number of marker meters, and leaves power and energy realistic. Its cost: a marker counts only
when all earlier ones are in, so one late marker also delays the samples right after it. The figures are upper bounds.

Two details came from thinking through how it could understate:

- A marker meter that is silent for 6 s leaves the minimum, which looks like progress. After a stall of 3 s, the
  recorder ignores views in which `silent_meter_count` has risen. `LagRecorderTest` models this case.
- The servers align their timers to multiples of their periods. Markers every 20 ms would sample one phase of those
  timers only, so the interval is 19.73 ms.

In `burst`, evenly spaced markers would fall into the idle 90% of each cycle. They are sent inside the burst, and
queue behind the readings that were due before them.

## The check

Voltages and silence decay 6 s after the load stops, and opening 167,000 links can take about as long. So the check has
two steps: sums and counts at rest, then the other fields while each meter repeats its values. The order matters:
repeating first would repair a late reading that had replaced a newer one. Late readings carry a power that no
other reading has. `BenchCommandTest` plants one late reading from outside, which changes only `reading_count`, and
requires the checker to name the four views that include it.

## Clocks of several machines

Measuring only a shard's own markers would need no common clock, but the minimum couples all senders: a shard that
starts late holds back every other shard's markers. The shards therefore agree on a start through shard 0, as in NTP,
and the result states the bound on the error.

The first version had only that start barrier, and its test reported infinite lag: shard 0 opens its window later,
after reading every node's metrics, and by its end shard 1 had stopped sending markers. A second barrier now keeps
all load running until every shard has measured.

## Overloaded runs that were not `correct`

Runs far above capacity ended with missing readings. The client had answered `overloaded` for some, the generator never
resent them, and they stayed in the expected totals. A real loss could have hidden among them. The generator now resends
them, as a gateway must, from the meter and sequence in the tag. At 6M readings/s on eight cores, with two of three nodes
paused for 3 s, it resent 68M times, and all 41,912 views were exact.

## A copy that matched too early

The test that plants one extra reading failed once: two copies in another site were fresh, had not yet received the
reading, and so matched. The check took the first match as final, so a reading counted twice at the very end of a run
could have passed in those copies. A copy now counts only with a proof from after the check began.
