# What the fixes after 0.3.0 cost

`bench steady --seconds 15` sent 1M readings/s of 2M meters to 12 nodes in 4 sites, on an otherwise idle machine with 32 cores. 0.3.0 and 70c43cfe ran alternately, three times each.

| | 0.3.0 | 70c43cfe |
|---|---|---|
| Every view exact, no stale read | 3 of 3 | 3 of 3 |
| Lag p50, ms | 86.4, 84.9, 85.6 | 88.3, 85.2, 85.4 |
| Lag p99, ms | 112.8, 109.3, 111.4 | 111.7, 108.8, 109.8 |
| Server cores | 4.88, 4.51, 4.66 | 5.35, 4.50, 4.47 |

`bench crash --seconds 15` compared 0.3.0 with e450e5be in the same way.

| | 0.3.0 | e450e5be |
|---|---|---|
| Every view exact | 3 of 3 | 3 of 3 |
| Longest pause of writes, ms | 875, 359, 331 | 350, 347, 353 |
| Stale reads | 2,212, 0, 0 | 0, 0, 0 |
| Server cores | 8.09, 7.03, 6.52 | 7.52, 7.40, 7.04 |

`bench site-loss --seconds 5` ran three times on e450e5be alone. Two runs were correct, in 145 and 151 s, with takeovers of 3.2 and 3.5 s. The first had not ended at its limit of 190 s, and left no output.
Its processors waited 1,221 s for their host, against 5 and 94 s in the others.

The steady load's medians differ by less than the runs do. The fixes were measured together, not one by one, and the capacity and the storm were not run. Each bug's page has its cost in availability, mostly by reasoning.

## Capacity before the release

`bench capacity --sites 1 --warm-up-seconds 20 --seconds 12` ran in two alternating series on an otherwise idle machine, in millions of readings/s.

| Series | 0.3.0 | The candidate |
|---|---|---|
| cb520dba, stopped after 200 s | 4.7, 8.0, 6.4 | 7.1, and two runs without a result or output |
| ed12dee9, stopped after 300 s | 3.0, 5.0 (incorrect: 53 expired resends), 7.0 | Stopped in its check at 3.7; 5.7; 5.4 |

The long runs are searches, not hangs: a step of 3 s passes at a rate that a window of 12 s does not sustain, and each failed window lowers the rate by only 7%.
The candidate had all three timeouts, and more stale reads near its limit, so a smaller margin under overload is possible. Up to 6.1M readings/s, the steps of both had about the same lag and CPU.

## The release against 0.3.0

[Performance](../docs/performance.md) has three alternating runs of `steady` and `site-loss` on 5ae5e38b. The ranges of these figures do not overlap, and the causes were not examined:

| Median | 0.3.0 | 5ae5e38b |
|---|---|---|
| `ack_p99_ms` | 19.8 | 21.8 |
| The return of a lost site; its longest stale region, s | 7.7; 1.8 | 9.4; 2.3 |
| A backup, MB | 55 | 60 |
| Longest stale region in a planned move, s | 0.96 | 0.24 |
