# Baseline

The tag `baseline` is 834b5b8, the first commit on which `crash` and `partition` were run at full size and were
correct, as `steady` had been just before. Later versions are measured against it with the same command:

```sh
bin/tieline bench steady --json
```

## Figures

Three runs of each commit, alternating, on an idle 32-core AMD EPYC virtual machine. All were `correct`.

| | `baseline` | e7bb083 |
|---|---|---|
| `lag_p50_ms` | 81, 82, 80 | 88, 87, 87 |
| `lag_p99_ms` | 126, 104, 100 | 110, 109, 110 |
| `lag_p999_ms` | 144, 119, 118 | 121, 118, 117 |
| `ack_p99_ms` | 22, 14, 11 | 21, 20, 20 |
| `server_cpu_cores` | 8.8, 8.8, 8.3 | 4.6, 4.4, 4.4 |
| `max_node_rss_mib` | 405, 396, 378 | 405, 466, 532 |
| `cross_site_mbit_s` | 68, 68, 69 | 32, 32, 32 |

CPU and traffic between sites halved. The median lag rose by 6 ms and the acknowledgement by about the same, which is the
price of [paced rounds](round-pacing.md). The p99 did not improve. Memory is higher and varies more.

b513346 was measured the same way, with a longer warm-up; [Release comparison](release-comparison.md#steady-load-against-the-baseline) has the later 1baa938. The CPU of b513346 is
40% of `baseline`'s, and its median lag 19 ms higher.

Faults on `baseline`, one run each on a busy machine:

| Command | Result |
|---|---|
| `bench crash --seconds 24 --warm-up-seconds 10` | write pause 742 ms, `lag_max_ms` 840 |
| `bench partition --seconds 20 --warm-up-seconds 10` | stale after 845 ms, healed in 629 ms with 3.9 MB for 16,105 links |

## What the first runs showed

- The very first run at full size was correct, with a p99 of 2,087 ms and 15% stale reads. Other jobs had the 32 cores at a
  load average of 50. With a higher scheduling priority, a build from a few minutes later gave 180 ms. Lag from a shared
  machine says little.
- Locating 2M meters and saving their first readings took 22 to 40 s. It took 3 s after the fixes in [Catalog](catalog.md).
- With one site, the three nodes used 2.8 cores at 1M readings/s and 2.9 at 3.5M. Without a minimum time between rounds, a loop
  is always busy and only its batches grow.
- One `capacity` run offered 8M readings/s to a cluster that saved 4.4M. The heaps grew to 22 GB in all, and for the next 40 s
  even 2.9M/s failed, so the run reported 2.5M/s against 3.5M/s in two others. The search now raises the rate by 40%
  instead of doubling it. That avoids the case in the benchmark; the slow recovery was not explained.
