# Release comparison

## Problem

Much correctness work and no speed work followed release 0.1.0 (f3643fd), while the documentation still gave that release's
figures. Both versions were therefore run alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores.
Each version ran its own `bench`. Cells list the runs in order. Every run that gave a result was `correct`.

## Steady load

`bench steady --seconds 15 --warm-up-seconds 40`:

| | 0.1.0 | a134affd |
|---|---|---|
| Core-seconds that the machine waited for its host, with the `capacity` run that followed | 1, 796, 87 | 21, 23, 50 |
| `lag_p50_ms` | 100, 125, 105 | 100, 104, 102 |
| `lag_p99_ms` | 132, 192, 146 | 131, 133, 131 |
| `lag_p999_ms` | 155, 263, 179 | 146, 153, 151 |
| `ack_p99_ms` | 22, 56, 29 | 21, 25, 22 |
| `server_cpu_cores` | 3.43, 4.72, 4.35 | 3.76, 4.71, 4.30 |
| `compiler_cpu_cores` | 0.39, 0.45, 0.44 | 0.31, 0.40, 0.32 |
| `max_node_rss_mib` | 447, 446, 430 | 402, 433, 418 |
| `cross_site_mbit_s` | 22.2, 21.7, 22.0 | 41.6, 41.7, 41.7 |
| Stale reads | None | None |

The lag is unchanged, and traffic between sites has nearly doubled. The equal CPU medians do not show equal cost: the host
disturbed two of 0.1.0's runs most, and 0.1.0 took 3.0 cores on a quiet host (below). The quietest pair differs by 10%.

## Crash and partition

These ran on another machine of the same kind, and on an earlier commit. It lacks the spacing of snapshots by size, the single optimizing
compiler thread and the global view of each region in every site. The machine waited for its host for 846, 1 and 32 core-seconds in
0.1.0's rounds, and for 1, 3 and 2 in the others.

| `bench crash --seconds 18 --warm-up-seconds 30` | 0.1.0 | 3b585835 |
|---|---|---|
| `write_pause_max_ms` | 617, 373, 308 | 569, 416, 372 |
| `lag_p50_ms` | 128, 99, 100 | 104, 101, 102 |
| `lag_p99_ms` | 740, 592, 570 | 750, 463, 409 |
| `lag_max_ms` | 859, 752, 748 | 927, 583, 538 |
| `ack_p99_ms` | 89, 28, 26 | 293, 36, 35 |
| Stale reads, % | 0.17, 0, 0 | 0.84, 0, 0 |
| `restart_ms` | 5,403, 3,221, 3,268 | 4,055, 4,116, 4,162 |
| `server_cpu_cores` | 4.82, 3.95, 4.05 | 5.00, 4.91, 5.12 |
| `compiler_cpu_cores` | 1.09, 1.08, 1.11 | 1.82, 1.67, 1.72 |
| `max_node_rss_mib` | 465, 477, 492 | 556, 541, 501 |

| `bench partition --seconds 10 --warm-up-seconds 25` | 0.1.0 | 3b585835 |
|---|---|---|
| `stale_flag_max_ms` | 895, 890, 878 | 985, 979, 979 |
| `unflagged_lag_max_ms` | 881, 880, 845 | 930, 951, 956 |
| `heal_ms` | 491, 492, 464 | 569, 659, 633 |
| `heal_bytes` per link, of 16,105 | 75, 79, 78 | 128, 170, 179 |
| `heal_all_sites_bytes` per link | 108, 112, 108 | 216, 271, 303 |
| `ack_p99_ms` | 22, 23, 22 | 24, 26, 25 |
| Stale reads, % | 0, 0, 0 | 0.18, 0.24, 0.12 |
| `server_cpu_cores` | 3.94, 3.97, 4.03 | 4.39, 4.92, 4.52 |
| `compiler_cpu_cores` | 1.13, 1.01, 1.05 | 1.25, 1.49, 1.36 |
| `max_node_rss_mib` | 480, 432, 435 | 521, 515, 499 |

Three regressions are open, and their causes were not traced:

- A heal sends twice the bytes, and misses the target of 100 per link. The figure includes live updates, so the higher steady traffic may explain it.
- Every partition run had stale reads: 97, 128 and 63. The count does not say whether they were of `region_local` views, or of regions
  in the 3 s after the heal, while the cap of 10 Mbit/s still applies.
- One write pause exceeded 500 ms on a quiet host. 0.1.0 missed that target only on the overloaded one.

One more partition run, at 02511b27, shared 32 cores with other work at a load average of up to 68. It was correct and had no stale read, but
healed in 990 ms with 435 bytes per link. It resent 4.9M refused readings, and its `ack_p99_ms` was 14,025.

## Capacity: no result

`bench capacity --sites 1 --rate 2500000 --seconds 10 --warm-up-seconds 20` followed each steady run. Two runs of 0.1.0 and one of a134affd
exceeded the timeout of 200 s for both commands. The other three ended, but a wrong shell redirection mixed progress lines into their JSON, and
their figures were lost. Allow three minutes for this command alone.

## A fixed high rate

`bench steady --sites 1 --rate 5000000 --gateways-per-site 6 --seconds 6 --warm-up-seconds 15`, on a third machine:

| | 0.1.0 | 36f79052 |
|---|---|---|
| Core-seconds that the machine waited for its host | 44, 2, 0 | 2, 0, 0 |
| `lag_p99_ms` | 2,431, 228, 184 | 3,035, 290, 342 |
| `server_cpu_cores` | -, 2.97, 2.87 | -, 3.26, 3.23 |
| `compiler_cpu_cores` | -, 0.26, 0.19 | -, 0.37, 0.41 |
| Million readings per CPU-second | -, 1.70, 1.75 | -, 1.55, 1.56 |
| `max_node_rss_mib` | -, 1,093, 1,053 | -, 1,276, 1,162 |
| `resent_reading_count` | -, 0, 0 | -, 178,834, 0 |

The first run of each version had stale regions, for an unknown reason, and reached a timeout of 45 s during its check, so it has no
verdict. In the others, CPU is 11% higher than 0.1.0's, or 6% without the compiler.

## Runs behind release 0.1.0's figures

| Figures | Commit |
|---|---|
| Steady load, faults, bursts, subscribers, HTTP, every interface, Flink and Kafka Streams | 1baa938 |
| `overload` | b513346 |
| 120 machines of two cores; of one core while healthy | ee83f27; shortly before it |
| 120 machines of one core with faults; 12 machines | 202e700 |
| 1,000 machines | 5463c15 |
| One hour of steady load | 0fce778 |

### Steady load against the baseline

`bench steady --seconds 15 --warm-up-seconds 45` at 1baa938, alternating with the tag `baseline`. Each cell has three runs. In those marked *,
the host was overloaded, and the machine's cores waited for it for 2 to 4 seconds per second in all.

| Figure | Plain | `--tls` | `baseline` | `baseline --tls` | Target |
|---|---|---|---|---|---|
| `lag_p50_ms` | 98, 98, 143* | 98, 99, 117* | 80, 81, 195* | 81, 81, 210* | |
| `lag_p99_ms` | 130, 130, 218* | 130, 131, 184* | 112, 99, 293* | 137, 107, 322* | 150: met, except * |
| `lag_p999_ms` | 148, 136, 259* | 144, 140, 230* | 165, 105, 370* | 161, 136, 374* | 250: met, except * |
| `ack_p99_ms` | 21, 21, 76* | 22, 22, 52* | 19, 11, 105* | 33, 17, 104* | 30: met, except * |
| `server_cpu_cores` | 3.1, 3.0, 6.6* | 3.3, 3.3, 7.6* | 8.3, 8.3, 8.6* | 9.1, 8.9, 10.7* | 2: **missed** |
| `max_node_rss_mib` | 433, 454, 444* | 487, 478, 491* | 403, 416, 418* | 498, 476, 500* | 512: met |
| `cross_site_mbit_s` | 22, 22, 21* | 23, 23, 22* | 68, 69, 39* | 72, 72, 41* | |

No read was stale. The compiler takes 0.3 of the cores. Pacing rounds and rows costs 20 to 30 ms of lag against `baseline`.

### Crash and partition on a shared machine

The median and the range of three runs, with windows of 10 to 30 s, on 24 cores of a machine whose other cores had other work.

| Scenario | Figure | Measured | Target | |
|---|---|---|---|---|
| `crash` | `write_pause_max_ms` | 362 (314-493) | 500 | met; 8 saturated cores [miss it](failover.md) |
| | `lag_max_ms` | 736 (648-780) | under 1,000 | met |
| `partition` | `stale_flag_max_ms` | 858 (846-890) | 1,100 | met |
| | `heal_ms`, 16,105 links at 10 Mbit/s | 479 (411-506) | 1,000 | met |
| | `heal_bytes` per link | 74 (65-76) | 100 | met; 106 (92-107) with the site pairs that were not cut |

### Flink and Kafka Streams

The first three rounds are those of the steady load above, with the same mark. The host was also overloaded at the end of Tieline's
second round. Each node's RSS was about 1 GiB at 1M readings/s, and 1.5 GiB at capacity.

| At 1M readings/s | Cores | Lag p99 ms |
|---|---|---|
| Flink 2.2, publishing every 50 ms | 1.66, 1.77, 3.38* | 148, 148, 525* |
| Tieline | 1.61, 2.50*, 2.48* | 74, 550*, 490* |
| Flink, in three more rounds on a slower machine | 2.65, 2.47, 2.41 | 155, 151, 150 |
| Tieline, in those rounds | 2.29, 2.17, 2.10 | 104, 86, 89 |

| At the highest rate | Million readings/s | Million per CPU-second | The same without the compiler | Lag p99 ms |
|---|---|---|---|---|
| Flink, packed records, at a fixed rate | 10, 10, not sustained* | 2.54, 2.87 | 3.02, 3.13 | 669, 588 |
| Tieline | 10.6, 13.3, 2.4* | 3.35, 4.12, 0.92* | 3.37, 4.14, 0.93* | 417, 926, 839* |
| Tieline with `--tls` | 9.2, timed out*, 2.3* | 2.92, 0.78* | 2.94, 0.82* | 492, 935* |
| `baseline` | 2.9, 3.4, 1.0* | 0.99, 1.16, 0.36* | | 802, 608, 908* |
| Kafka Streams, exactly once, packed records | 2.5, 2.5, not sustained* | 0.49, 0.47 | 0.56, 0.53 | 836, 829 |
| Flink, in three more rounds on another idle machine | 10, 10, 10 | 2.92, 2.80, 2.99 | 3.27, 3.11, 3.18 | 599, 644, 612 |
| Tieline, in those rounds | 11.4, 10.1, 9.4 | 3.57, 3.34, 3.04 | 3.61, 3.39, 3.07 | 848, 396, 431 |
