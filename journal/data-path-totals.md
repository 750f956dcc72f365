# The rebuilt data path, in total

The parts have their own pages: [partial aggregates and `region_global`](partial-aggregates.md), [one leader per replica set](replica-sets.md),
[the log](log-in-place.md), [followers that store](checkpoints.md), [the owner's loops](owner-loops.md) and [text](text-ingest.md).
Here the versions alternate, each with its own `bench`, and a cell lists the runs in order.

## Against Flink

7babef84, on 32 idle cores, with one site. CPU includes the compiler; without it, the ratios to Flink are 2.67, 2.42 and 2.67.

| | Flink | 0.1.0 | New |
|---|---|---|---|
| `capacity`: M readings/s | 10 | 11.1, 11.6, 11.6 | 24.2, 23.4, 20.8 |
| M per CPU-second | 2.77, 2.91, 2.36 | 3.51, 3.68, 3.54 | 7.63, 7.39, 6.40 |
| The generator's ns per reading | | 183, 190, 194 | 228, 223, 246 |
| M per CPU-second with TLS | | | 6.43, 5.81, none |
| With timestamps | | | none, 1.63, none |
| 1M readings/s: cores | 1.27, 1.17, 1.56 | 1.48, 1.26, 1.51 | 0.87, 2.05, 0.91 |
| Lag p99, ms | 157, 157, 160 | 67, 61, 67 | 53, 150, 44 |

Runs were stopped after 160 s, which probably explains those without a result; their logs were not kept. The run with timestamps had an
ack p99 of 32 s. The compiler had 0.87 of the 2.05 cores. The generator's CPU includes making the readings, and rose by a fifth.

## On eight cores

24bbfffb. Each scenario had one virtual machine for the nodes and the generator. Windows were 10 to 18 s, after 45 s of warm-up, or 25 s for `capacity` and
`fan-in`. The hosts were shared, and some runs are clearly disturbed. Every run was correct, except one of `baseline`, which was not examined.

| Scenario | Figure | `baseline` | 0.1.0 | New |
|---|---|---|---|---|
| `capacity --sites 1 --rate 2000000` | `readings_per_s` | 1.75M, 1.76M, 1.76M | 7.47M, 7.44M, 8.65M | 14.55M, 11.69M, 14.51M |
|  | `readings_per_cpu_s` | 599k, 612k, 606k | 2.04M, 2.08M, 2.76M | 5.71M, 4.55M, 5.41M |
|  | `lag_p99_ms` | 536, 412, 308 | 644, 622, 576 | 912, 368, 574 |
|  | `generator_cpu_cores` | 1.14, 0.89, 0.80 | 2.00, 1.89, 2.16 | 3.87, 2.99, 4.04 |
|  | `correct` | false, true, true | true, true, true | true, true, true |
| `steady --sites 1` | `lag_p50_ms` | 166, 127, 91 | 41, 95, 41 | 23, 35, 22 |
|  | `lag_p99_ms` | 271, 228, 159 | 179, 189, 78 | 37, 81, 46 |
|  | `server_cpu_cores` | 2.93, 2.87, 2.73 | 1.86, 2.43, 1.87 | 0.81, 1.92, 1.57 |
| `steady` | `lag_p50_ms` | 102, 224, 150 | 101, 109, 102 | 84, 84, 83 |
|  | `lag_p99_ms` | 223, 545, 335 | 132, 163, 133 | 110, 112, 106 |
|  | `global_lag_p99_ms` |  |  | 70, 72, 68 |
|  | `ack_p99_ms` | 69, 260, 140 | 23, 37, 24 | 21, 21, 19 |
|  | `server_cpu_cores` | 5.88, 5.56, 5.98 | 3.33, 4.48, 3.40 | 2.46, 2.48, 2.25 |
|  | `compiler_cpu_cores` |  | 0.20, 0.41, 0.17 | 0.42, 0.42, 0.33 |
|  | `max_node_rss_mib` | 363, 426, 391 | 436, 459, 449 | 480, 507, 480 |
|  | `cross_site_mbit_s` | 58, 38, 48 | 22, 22, 22 | 57, 61, 61 |
| `burst` | `lag_p99_ms` |  | 346, 380, 376 | 319, 284, 191 |
| `crash` | `write_pause_max_ms` |  | 456, 282, 341 | 896, 255, 432 |
|  | `lag_max_ms` |  | 769, 678, 695 | 1068, 493, 635 |
|  | `false_stale_fraction` |  | 0, 0, 0 | 0.012, 0, 0 |
| `partition` | `stale_flag_max_ms` |  | 859, 887, 884 | 962, 988, 952 |
|  | `heal_ms` |  | 562, 474, 546 | 447, 470, 670 |
|  | `heal_bytes` |  | 1.21M, 1.21M, 1.35M | 631k, 543k, 876k |
| `http --sites 1 --gateways-per-site 3` | `readings_per_cpu_s` |  | 347k, 383k, 332k | 359k, 316k, 324k |
|  | `lag_p99_ms` |  | 168, 7004, 225 | 88, 115, 3299 |
|  | `get_p99_ms` |  | 3.59, 6.08, 5.63 | 4.04, 5.55, 16 |
| `http-json --sites 1 --gateways-per-site 3 --rate 700000` | `readings_per_cpu_s` |  | 254k, 291k, 102k | 291k, 276k, 219k |
|  | `lag_p99_ms` |  | 158, 7893, infinity | 139, 115, 166 |
| `slow-subscriber` | `lag_p99_ms` |  | 337, 206, 356 | 294, 166, 237 |
|  | `resume_ms` |  | 335, 523, 275 | 448, 1071, 373 |
|  | `bytes_per_slow_subscriber` |  | 31k, 50k, 51k | 32k, 131k, 38k |
| `websocket --subscribers 2500` | `lag_p50_ms` |  | 160, 190, 150 | 136, 142, 144 |
|  | `lag_p99_ms` |  | 246, 389, 226 | 359, 377, 322 |
| `fan-in` | `added_cpu_cores` |  | 0.24, 0.19, -0.04 | -0.02, -0.16, 0.11 |
|  | `added_cpu_70000_links_cores` |  | 1.09, 0.92, 0.67 | 0.38, 0.32, 0.63 |
| `all-transformers` | `lag_p99_ms` |  |  | 532, 357, 465 |
|  | `false_stale_fraction` |  |  | 0, 0, 0 |
| `steady --feeds-per-gateway 500` | `readings_per_s` |  |  | 861k, 1.13M, 1.02M |
|  | `lag_p99_ms` |  |  | 9069, 2218, 1279 |
| `paging` | `healthy_lag_p99_ms` |  |  | 114, 111, 110 |
|  | `lag_p99_ms` |  |  | 844, 372, 306 |
|  | `false_stale_fraction` |  |  | 0, 0, 0 |
| 900,000 meters, seconds with start-up | `ingest` | | 5.6, 5.9, 5.6 | 4.9, 4.9, 4.6 |
| | `ingest` of one reading | | 1.9, 1.7, 1.9 | 1.9, 1.8, 1.8 |
| | `source kafka` | | 8.2, 8.2, 7.7 | 8.0, 7.1, 7.1 |
| | Java `send`, first, without start-up | | 3.4, 3.4, 3.4 | 3.8, 3.3, 3.5 |
| | Second | | 1.5, 1.8, 1.8 | 1.4, 1.2, 1.2 |
| Parking, 5M events, seconds | `ingest` | | 6.1, 5.1, 5.3 | 5.8, 6.0, 5.5 |

`backfill` with four sites was stopped after 240 s in each run, with lags of seconds and stale regions.

With `--sequences timestamp --seconds 600`, no read was stale and no reading refused. One site had a `lag_max_ms` of 508 and 145, at 1.8 and 1.3 cores.
Four sites had 634, at 3.1 cores, 712 MiB on the largest node, and 148 Mbit/s between sites.

## On 16 of 32 cores

90193b5a, while builds and simulations ran on the other cores.

| Scenario | Figure | `baseline` | 0.1.0 | New |
|---|---|---|---|---|
| `steady` | `lag_p50_ms` |  | 100, 112, 106 | 85, 100, 85 |
|  | `lag_p99_ms` |  | 132, 153, 141 | 113, 129, 111 |
|  | `global_lag_p99_ms` |  |  | 75, 89, 70 |
|  | `ack_p99_ms` |  | 23, 37, 31 | 22, 33, 21 |
|  | `server_cpu_cores` |  | 3.72, 6.35, 5.67 | 2.90, 4.15, 2.85 |
|  | `compiler_cpu_cores` |  | 0.36, 0.48, 0.44 | 0.43, 0.55, 0.49 |
|  | `max_node_rss_mib` |  | 453, 451, 443 | 433, 451, 444 |
|  | `cross_site_mbit_s` |  | 22, 22, 22 | 50, 58, 61 |
| `crash` | `write_pause_max_ms` |  | 505, 695, 474 | 369, 617, 427 |
|  | `lag_max_ms` |  | 849, 988, 751 | 539, 777, 574 |
|  | `false_stale_fraction` |  | 0.000, 0.003, 0 | 0, 0.007, 0 |

## Where the CPU goes

One profile each on eight cores, as shares of the samples. A sample counts for the first row that is on its stack.

| | Four sites, 2.4 cores | One site, 1.7 cores | One site, overloaded, 3.2 cores |
|---|---|---|---|
| JIT compiler | 13% | 4% | 6% |
| Collector | 2% | 4% | 3% |
| Checkpoints and the standby | 4% | 5% | 5% |
| Links | 9% | 7% | 1% |
| Applying and publishing | 29% | 49% | 68% |
| Log and disk | 9% | 12% | 5% |
| Raft | 6% | 5% | 5% |
| The rest: sockets, wake-ups, HTTP and control | 28% | 14% | 6% |

The prototype takes 0.9 and 0.4 cores for the first two columns. Applying alone takes 0.7 to 0.8 here, ten times its cost per reading in large batches.
One site took 0.8, 1.6 and 1.9 cores in the three runs above. Earlier runs near 1.6 had spread their leadership; these were not examined.

## Overload sustains itself

`bench capacity` raises the rate in steps on warm nodes. A disturbance at a far lower rate can last. On eight cores, with `--sites 1 --gateways-per-site 6`:

| Run | `write_pause_max_ms` | `lag_max_ms` |
|---|---|---|
| `crash` at 4M readings/s | 15,892, 1,340, 2,002 | 5,116, 1,840, 4,407 |
| The same with 0.1.0, on three other machines | 70,910, 2,515, 86,180 | Infinite, 2,865, 10,838 |
| `crash` at 8M | 84,935, 72,876 | Infinite: markers were still missing 15 s after the window |
| `steady` at 8M from a cold start | | Infinite |

Those runs were correct. Runs of `crash` at 6M were stopped after 170 s, before their check ended. The likely cause is that a backlog makes meters
held or silent, and their readings then cost several times as much. This is the next thing to fix in the data path.

## Size

The aim of fewer classes is missed. Source files without tests rose from 878 to 1,010, which includes the standby, reconciliation and new checks.
Copies and timers per reading fell; the pages above count them.
