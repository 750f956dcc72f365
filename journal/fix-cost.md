# What the fixes after 0.3.0 cost

`bench steady --seconds 15` sent 1M readings/s of 2M meters to 12 nodes in 4 sites, on an otherwise idle machine with 32 cores. 0.3.0 and 70c43cfe ran alternately, three times each.

| | 0.3.0 | 70c43cfe |
|---|---|---|
| Every view exact, no stale read | 3 of 3 | 3 of 3 |
| Lag p50, ms | 86.4, 84.9, 85.6 | 88.3, 85.2, 85.4 |
| Lag p99, ms | 112.8, 109.3, 111.4 | 111.7, 108.8, 109.8 |
| Server cores | 4.88, 4.51, 4.66 | 5.35, 4.50, 4.47 |

The medians differ by less than the runs do. The fixes were measured together, not one by one, and the capacity and the storm were not run. Each bug's page has its cost in availability, mostly by reasoning.
