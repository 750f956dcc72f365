# Figures of earlier builds

[Performance](../docs/performance.md) has the current figures. These are of release 0.2.0 and builds before it, and "this release" means 0.2.0.

[Benchmarks](../docs/benchmarks.md) defines the figures. Unless a row says otherwise, a run has 2M meters, 1M readings/s in
random order, and 4 sites of 3 nodes with round trips of 30 to 80 ms. fsync is on, and CPU includes the JIT compiler and the collector.
The nodes and the generator share one virtual machine with 8 AMD EPYC cores and Temurin 25. A cell has the median and the range of three runs,
with windows of 10 to 18 s after 45 s of warm-up. Every run that finished was `correct`.
[The journal](data-path-totals.md) has each run, next to 0.1.0's. Sections that name an earlier version were not measured again.
**Figures without a version are of the build with disk format 2.** Release 0.2.0 keeps more state and does more work per reading, and has about a quarter of its capacity.

## Steady load

**Release 0.2.0**, on 32 cores, with windows of 20 s after 30 s of warm-up. [The journal](correctness-cost.md) compares it with disk format 2.

| `bench steady` | Measured |
|---|---|
| `lag_p50_ms` | 89 (87-92) |
| `lag_p99_ms` | 188 (177-196) |
| `global_lag_p99_ms` | 150 (142-160) |
| `ack_p99_ms` | 44 (42-49) |
| `server_cpu_cores` | 3.6 (3.5-3.8), of which the compiler has 1.0 |
| `max_node_rss_mib` | 641 (634-689) |
| `cross_site_mbit_s` | 150 (144-158), mostly for the standbys |

In one run of the build with disk format 2 for 600 s with `--sequences timestamp`, four sites had a lag p99 of 152 ms. They used 3.1 cores, 712 MiB on the largest node, and 148 Mbit/s between sites.
In release 0.1.0, `--tls` added 0.3 cores and 40 MiB per node, and no lag.

## Faults

| Scenario | Figure | Measured | Target |
|---|---|---|---|
| `crash`, **0.2.0**, on 32 cores | `write_pause_max_ms` | 573 (557-1,572) | 400: **missed** |
| | `lag_max_ms` | 752 (687-1,476) | 700: **missed**. One run had 3.3% stale reads |
| `crash --sites 1 --rate 4000000` | `write_pause_max_ms` | 2,002 (1,340-15,892) | |
| | `lag_max_ms` | 4,407 (1,840-5,116) | |
| `partition` | `stale_flag_max_ms` | 962 (952-988) | 1,100: met |
| | `heal_ms`, at 10 Mbit/s | 470 (447-670) | 1,000: met |

**Size a site for far less than its [highest rate](#against-flink).** At 8M readings/s, three nodes needed over a minute to recover from a crash, and did
not catch up within 100 s of a cold start. Without sequences, allow **5 KB of disk per meter and replica**, which [a long overload reached](bugs/known-24-overload.md).

`bench faults` has had only single runs, which are in [Replica sets](replica-sets.md#failover).

## Bursts, subscribers and HTTP

| Scenario | Figure | Measured | Target |
|---|---|---|---|
| `burst` | `lag_p99_ms` | 284 (191-319) | 200: **missed** |
| `slow-subscriber` | kB per subscriber with 20 links | 38 (32-131) | |
| | `resume_ms` | 448 (373-1,071) | 0.1.0's 335: **missed** |
| `websocket --subscribers 2500` | `lag_p50_ms`; `lag_p99_ms` | 142; 359 (322-377) | 0.1.0's 160; 246: **missed** at p99 |
| `all-transformers` | `lag_p99_ms` | 465 (357-532) | |
| `steady --feeds-per-gateway 500`: 2,000 feeds | `lag_p99_ms` | 2,218 (1,279-9,069), with stale reads. It saturates the machine | |
| `paging` | `lag_p99_ms` | 372 (306-844), with no stale read | 1.5 times the healthy lag: **missed** |
| `fan-in`, after 25 s | Cores that 70,000 transformers add to 100 | 0.38 (0.32-0.63) | |
| `http --sites 1 --gateways-per-site 3` | `readings_per_cpu_s`, CSV | 324,000 (316,000-359,000) | 1M: **missed** |
| | `get_p99_ms` | 5.6 (4.0-16) | |
| `http-json`, likewise, `--rate 700000` | `readings_per_cpu_s` | 276,000 (219,000-291,000) | 800,000: **missed** |

Behind an HTTP gateway that cannot keep up, meters turn silent and return, which costs far more CPU than their readings.

## Losing a site

`bench site-loss --seconds 12 --warm-up-seconds 10` on commit ab2f27d3, shortly before this release: 2M meters, 1M readings/s, and 12 nodes that share 32 cores. A cell has the median
of three runs, and a range in parentheses. [The journal](correctness-cost.md) has the comparison with the previous release.

| | Result | Target |
|---|---|---|
| The standby's highest lag | 13.5 s (12.3 to 14.2) | 15 s |
| Takeover, until every region is fresh | 2.9 s (2.4 to 3.6) | 20 s |
| Longest stale region in a planned move | 2.0 s (1.1 to 2.5) | 2 s: **missed** in 1 run |
| In the move back | 0.9 s (0.2 to 1.2) | 2 s |
| In a return onto processes that have just started | 2.1 s (1.6 to 3.6) | 2 s: **missed** |
| Restore | 5.7 s (5.5 to 8.3) | 60 s |

About 2M readings were refused as `overloaded`, and saved when resent. A machine that is short of CPU takes several times longer for a move,
and its standby can lag more: see [the runs on 8 and 16 cores](site-loss.md).

## Every interface

**Release 0.1.0.** Seconds: the median of three runs, with the range where it is wide or the figure is large. The client, the brokers and
3 sites of 3 nodes share one otherwise idle virtual machine with 8 AMD EPYC cores, and each run starts a new cluster. Meter ids
mix 14 digits, 33 characters and non-ASCII text. Round trips between sites take 30 to 80 ms. A write has one reading per meter.
Commands include about 1 s of JVM start-up. Figures with a comma are the first call and its repeat.

| Interface | Operation | 2,300 meters | 900,000 meters |
|---|---|---|---|
| Commands | `topology generate`; `topology check` | 1.0; 1.1 | 1.6; 2.5 |
| | `local start` | 7.4 (5.8-7.6) | 10.3 (10.1-10.6) |
| | `local stop`; the restart | 0.9 and 1.2; 5.4 and 6.1 (two runs) | 1.2; 9.4 (9.0-10.4) |
| | `local status`; `cluster status` | 1.0; 1.5 | 1.0; 1.7 |
| | `ingest` of CSV; JSON Lines; JSON | 1.9; 2.0; 1.8 | 5.5; 5.6; 5.2 (5.0-5.9 over all) |
| | `get`; `explain`; `watch --seconds 1` | 1.1; 1.1; 2.7 | 1.2; 1.2; 3.0 |
| | `rules apply`; `rules decisions` | 1.5; 1.2 | 1.7; 1.5 |
| | `topology apply` that moves 0.1% of the meters; its dry run | 3.4; 1.9 | 8.2 (7.8-8.5); 5.7 (5.6-6.4) |
| | `security create-certificate` | 1.1 | 1.2 |
| HTTP | POST of up to 50,000 CSV rows | 0.39, 0.11 | 0.62, 0.22 |
| | A region | 0.008, 0.003 | 0.009, 0.004 |
| | A meter | 0.17, 0.003 | 0.073, 0.003 |
| | A page of up to 1,000 substations | 0.008, 0.004 | 0.032, 0.010 |
| | The same of transformers | 0.29, 0.11 | 0.36, 0.13 |
| | The same of meters | 0.32, 0.12 | 0.34, 0.14 |
| | `/v1/explain` of a region | 0.15, 0.12 | 0.12, 0.09 |
| | `/v1/inputs` of a region | 0.095, 0.087 | 0.021, 0.009 |
| | `/v1/decisions` | 0.17, 0.17 | 0.17, 0.17 |
| | `/v1/sites` | 0.18, 0.09 | 0.18, 0.09 |
| | `/metrics` | 0.087, 0.012 | 0.077, 0.012 |
| Java | `connect` | 1.3 | 1.6 |
| | `send` | 0.09, 0.03 | 3.2, 0.66 |
| | Subscribe to 55 or 10,000 transformers | 0.06 | 0.29 |
| Python | Post in bodies of 50,000, one at a time | 0.12 | 10.4 (9.9-11.0) |
| | Subscribe likewise | 0.09 | 2.4 (1.7-4.7) |
| TypeScript | Post likewise, after Python has filled the node's cache | 0.14 | 4.6 (4.1-4.9) |
| | Subscribe likewise | 0.03 | 2.8 (0.7-2.8) |
| `source kafka` | A backlog of one JSON reading per record, with start-up | 2.9 and 3.2 (two runs) | 7.6 (7.3-8.3) |
| `source mqtt` | The same from mosquitto 2.0.20; the large backlog is 300,000 | 1.9 and 2.7 (two runs) | 6.9 (6.4-7.2) |

The build with disk format 2 takes 13% less time for the large `ingest` and the Kafka backlog, and the same for the first `send`.
A process or node locates each meter once, which makes its first write two to five times slower than later ones. `ingest` and the
sources pay that at every start. A client that posts one body at a time also waits for the farthest site after each.

## Against Flink

Flink 2.2 computes region sums from the same numbers of meters, transformers and substations, on three Kafka 4.3 brokers
with three replicas. It has no fsync, no staleness, no TLS and no distance between sites, its grid is not skewed, and its
code is not in this repository. Tieline runs with `--sites 1`. They alternated three times on an otherwise idle machine with 32 cores,
with windows of 12 s. Kafka Streams saved [a sixth of Flink's](release-comparison.md#flink-and-kafka-streams) readings per CPU-second.

| `bench capacity --rate 4000000 --warm-up-seconds 20` | Million readings/s | Million per CPU-second | Times Flink | Target | Lag p99 ms |
|---|---|---|---|---|---|
| Flink, packed records, at a fixed rate | 10 | 2.77 (2.36-2.91) | | | 562 (536-585) |
| Tieline 0.1.0 | 11.6 (11.1-11.6) | 3.54 (3.51-3.68) | 1.3 | | 534 (391-824) |
| **Release 0.2.0**, in [separate runs](correctness-cost.md) | 5.2 (4.9-6.1) | 1.84 (1.77-1.99) | 0.7 | 3: **missed** | 866 (775-870) |
| Tieline, disk format 2 | 23.4 (20.8-24.2) | 7.39 (6.40-7.63) | 2.7 (2.5-2.8) | 3, and 25M/s: **missed** | 792 (709-897) |
| With `--tls`; two of three runs ended within 160 s | 18.4, 20.2 | 5.81, 6.43 | 2.0, 2.3 | 2 | 631, 736 |
| With `--sequences timestamp`; one of three | 3.8 | 1.63 | 0.6 | 2: **missed** | 396 |

| At 1M readings/s | Cores | Lag p99 ms |
|---|---|---|
| Flink, publishing every 50 ms | 1.27 (1.17-1.56) | 157 (157-160) |
| Tieline 0.1.0 | 1.48 (1.26-1.51) | 67 (61-67) |
| Tieline, disk format 2 | 0.91 (0.87-2.05) | 53 (44-150) |
| Target | 40% of Flink's: **missed** | 30: **missed** |

## Roofline

| Lag | ms |
|---|---|
| `region`: the farthest site to the region's owner, back to a subscriber there, and two commits | 85 |
| `region_global`: one crossing, and two commits | 45 |

With disk format 2, the measured p99 was 25 ms above each. It includes the client's linger of 5 ms and two replication rounds of 10 ms.

| CPU per reading | ns |
|---|---|
| Read and write one row, and nothing else | 11-24 |
| The [owner's work](owner-loops.md) in batches of 40,000; of 500 | 75; 440 |

At 1M readings/s, batches are small and most accesses miss the cache. With four sites, applying and publishing take 29% of the CPU,
sockets and wake-ups about as much, and the compiler 13% ([profiles](data-path-totals.md#where-the-cpu-goes)).

## Separate machines

**Release 0.1.0** and builds before it, with three voters per partition. Sites of five or more nodes now have five, which
[cost more CPU and memory](five-voters.md#options).

`bench steady --url ... --shard I/N`, one run per row with a window of 25 to 60 s, in 4 sites with round trips of 30 to
80 ms. The machines are virtual, their speeds differ by up to a factor of two, and their traffic passes through tunnels that
use their own cores. The load generators have their own machines. Every run was `correct`. Lag assumes symmetric paths
between the generators; its worst-case error is 81 ms. Cores are those of the node processes.

### 2M meters, 1M readings/s

| Servers | Conditions | Lag p50 / p99 / max, ms | Target p99 | Cores: all / busiest node | Stale reads |
|---|---|---|---|---|---|
| 120 of two cores, 1,000 subscribers | Healthy, in the nodes' second minute | 143 / 193 / 298 | 200: met | 32.0 / 0.43 | 0 |
| | Healthy, in the third | 140 / 185 / 225 | 200: met | 25.0 / 0.37 | 0 |
| | 1% loss, 5 ms jitter | 146 / 263 / 448 | 500: met | 23.6 / 0.38 | 0 |
| 120 of one core | Healthy, two minutes after the nodes' start | 194 / 658 / 1,275 | 200: **missed** | 24.9 / 0.35 | 0.4% |
| | Healthy, after four minutes | 187 / 358 / 1,129 | 200: **missed** | 18.5 / 0.25 | 0 |
| | In 80 s, two power losses, two pauses and two destroyed nodes | 170 / 843 / 1,634 | 1,000: met | 21.0 / 0.36 | 0.4% |
| 12 of two cores, 100 subscribers | Healthy | 102 / 144 / 198 | 1,000: met | 5.6 / 0.63 | 0 |

One core is too little for 200 ms on these machines. The busiest one spends 24% of it in the node, and 70% in the tunnel,
the kernel and the host, for 3,700 packets a second.

The 120 two-core servers were then cut, with 50 Mbit/s per site pair. Times count from the first of 140 probe streams that
stopped or resumed, and the last followed within 0.5 s. *Fresh* means that every subscriber's regions, and so all their
transformers, are proven to be under 1 s old.

| Cut | All regions stale, target 1.2 s | All fresh, target 2 s | Readings/s saved | Ack p99 |
|---|---|---|---|---|
| Two against two, 121 s | 0.93 s | 1.23 s | 1.0M over both cuts | 41 ms |
| One site isolated, 118 s | 0.99 s | 0.60 s | | |
| Two against two, 32 s, with 2.5 times the load from 4 s before the heal (`catch-up`) | | 1.45 s | 2.5M | 50 ms |

The busiest node used 0.33 cores during the cuts, and 0.35 at 2.5M readings/s.

### 1,000 machines

20M meters, 250,000 transformers, 10M readings/s and 10,000 subscribers. There were 678 one-core servers,
319 one-core load generators and one of eight cores, which also ran `cluster init`; two more servers were stopped because
their tunnels failed. The six regions linked substations (`--setting region_inputs=substations`). The default would give the
largest one 63,000 links, and was not run at this size.

| Figure | Measured | Target | |
|---|---|---|---|
| Views checked | 335,655, all exact, with and without the cut | correct | met |
| Lag p50 / p99 / max | 285 / 464 / 973 ms | p99 500 | met |
| Ack p99 | 143 ms | | |
| Stale reads while healthy | 1.6%, in spells of typically 90 ms | | The age of a region is close to the 1 s threshold |
| Cores: all / busiest node | 103 / 0.22 | | The busiest machine, with its tunnel and host, is at 98% |
| Largest RSS | 271 MiB | | |
| `cluster init` | 53 s, and 5.2 GiB on its machine | | |
| Two against two for 90 s: saved | 10.05M readings/s, ack p99 154 ms | every site | met |
| Highest lag that was not flagged | 760 ms | 2 s | met |
| All regions fresh after the heal | 1.6 s before the last path returned; brief stale spells in one site until 4.4 s after it | 10 s | met |

The cut took 12.5 s to reach every machine and the heal 11 s, so times from their start say little: all regions were stale
after 3.2 s, and fresh after 9.4 s. The generators of this run started 300 ms apart.

### Costs per node

| Median / highest | 12 nodes | 120 nodes | 1,000 simulated, 678 real |
|---|---|---|---|
| Link peers, simulated (mean / highest) | 5 / 5 | 9 / 14 | 11 / 36 |
| Link frames per second, simulated (mean / highest) | 586 / 683 | 458 / 1,089 | 367 / 1,935 |
| Connected machines, with clients | | 35 / 44 | 38 / 87 |
| Connections | | 58 / 74 | 52 / 141 |
| Packets sent per second | | 2,070 / 2,620 | 1,700 / 3,180 |
| RSS, MiB | | 206 / 228 | 220 / 271 |

The simulated rows are from `LinkScaleTest` with `-Dlink.nodesPerSite`, and the others from the healthy runs above.

As processes on 8 cores of one machine, with 2,500 meters per node and 40 subscribers:

| Median / highest | Connections | Data packets sent per second | RSS, MiB | Lag p99, ms |
|---|---|---|---|---|
| `bench steady --nodes-per-site 3` | 35 / 39 | 1,284 / 1,414 | 158 / 186 | 147 |
| `--nodes-per-site 17` | 29 / 47 | 440 / 581 | 126 / 132 | 5,448 |

Both were `correct`. The 68 processes saturate the cores, which lowers their frame rate, and 6% of their reads were stale.

## Memory and disk over time

**A build before release 0.1.0.** `bench steady --seconds 3600 --warm-up-seconds 60`, on 8 cores of a busy machine, sampled each minute. The run was
`correct`, with a lag p99 of 155 ms, a maximum of 262 ms and no stale read. It used 3.2 cores, and 0.31 on the busiest node.

| 12 nodes, MiB | First sample | Last sample | Range |
|---|---|---|---|
| RSS | 4,418 | 4,446 | 4,415-4,451; the largest node at most 425 |
| Data directories | 2,637 | 2,637 | 2,637-2,645 |
