# What a region links

## Problem

At 1M readings/s a transformer changes about every 40 ms, so conflation removes few of its rows. A region that links its
transformers receives all of them, 60% from other sites, and logs and replicates them again. A substation sums 44
transformers on average, most of them in its own partition.

## Options

Both are on main, selected by the application setting `region_inputs`. `bench steady --warm-up-seconds 18 --seconds 10`
at ec5a6f8, three alternating runs each on an idle 32-core machine. All were correct.

| | `transformers` (default) | `substations` |
|---|---|---|
| `lag_p50_ms` | 89, 89, 88 | 85, 85, 85 |
| `lag_p99_ms` | 132, 110, 110 | 124, 112, 116 |
| `server_cpu_cores` | 5.3, 5.0, 5.0 | 3.7, 3.8, 3.6 |
| `cross_site_mbit_s` | 32, 32, 32 | 6.2, 6.2, 6.1 |
| `max_node_rss_mib` | 496, 461, 526 | 386, 393, 426 |

## Wrong guess

That the extra level would cost lag. The p99 ranges overlap, and the median is 4 ms lower. Only a substation that spans
sites adds a hop, and the generated grid has at most 18 of those among 900. A grid with many would differ.

## Decision

`substations` is cheaper: 27% less CPU and a fifth of the traffic between sites. The default is still `transformers`,
because the product is specified with regions of 7,000 direct links and more, and because `stale_input_count` and
`stale_power_w` then describe transformers. With `substations`, one cut-off transformer makes its whole substation's power
count as stale. Use `substations` where that precision is not needed. Partitions and crashes were not measured with it.
