# The cost of stored readings and exact identity

Release 0.2.0 (4b3d09e4) is compared with builds that store every reading and have exact event identity. The builds differ in other
changes too, so no difference is attributed to one mechanism. [Benchmarks](../docs/benchmarks.md) gives the method.

Each run has 2M meters, 1M readings/s and 4 sites of 3 nodes. The nodes and the generator shared one virtual machine with 32 AMD EPYC cores
and 128 GiB. The commits alternated, and the tables list every run in order. The host had other tenants: "CPU wait" is the total time for which
the virtual CPUs waited for the host during a run. A difference counts only if the ranges do not overlap.

## Crash

`bin/tieline bench crash --sequences mixed --seconds 18 --json`. All six runs were `correct`, and each took 69 to 76 s.

| Commit | CPU wait, s | `write_pause_max_ms` | `lag_p99_ms` | `ack_p50_ms` | `restart_ms` | `server_cpu_cores` | `server_rss_mib` | `cross_site_mbit_s` |
|---|---|---|---|---|---|---|---|---|
| 0.2.0 | 56 | 811 | 788 | 13.3 | 7,870 | 6.6 | 9,520 | 221 |
| 9a5b8675 | 80 | 527 | 634 | 20.8 | 5,261 | 7.9 | 8,318 | 130 |
| 0.2.0 | 21 | 1,070 | 1,145 | 13.4 | 7,477 | 7.6 | 9,382 | 293 |
| 9a5b8675 | 7 | 711 | 615 | 20.6 | 4,323 | 7.8 | 8,311 | 148 |
| 0.2.0 | 12 | 1,147 | 1,141 | 13.0 | 5,627 | 6.3 | 9,397 | 252 |
| 9a5b8675 | 13 | 701 | 749 | 20.6 | 4,762 | 7.2 | 8,001 | 140 |

- The median write pause fell from 1,070 to 701 ms. Every run misses the target of 400 ms.
- Lag, restart time, memory and traffic between sites are also lower.
- **The median acknowledgement latency rose from 13 to 21 ms.** The cause was not investigated.
- The median CPU use is 7.8 cores against 6.6, but the ranges overlap.
