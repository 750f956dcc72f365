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

## Site loss

`timeout -k 2 194 bin/tieline bench site-loss --sequences mixed --seconds 8 --json`. **No run of 74cc2c36 succeeded.**
Only the last 1,700 bytes of each run's output were kept; an empty cell is a figure that they lack.

| Commit | CPU wait, s | Result | `lag_p99_ms` | `backup_ms` | `move_ms` | `move_back_ms` | `takeover_ms` | `return_ms` | `restore_ms` |
|---|---|---|---|---|---|---|---|---|---|
| 0.2.0 | 11 | `correct`, in 173 s | 517 | 1,854 | 20,219 | 8,974 | 3,339 | 14,490 | 6,298 |
| 74cc2c36 | 2 | Terminated at 194 s | 151 | 2,413 | 16,402 | 19,407 | 2,328 | **Over 30,000** | |
| 0.2.0 | 2 | `correct`, in 157 s | 196 | 1,064 | 13,783 | 7,200 | 4,438 | 11,696 | 6,417 |
| 74cc2c36 | 2 | Terminated at 194 s | 152 | | | | 2,508 | **Over 30,000** | |
| 0.2.0 | 3 | `correct`, in 158 s | 173 | 960 | 11,795 | 6,953 | 3,794 | 13,865 | 6,781 |
| 74cc2c36 | 11 | Terminated at 194 s | | | | | | | |

- **The return to empty nodes took about 37 and 35 s** in the first two runs of 74cc2c36, against 12 to 14 s. These are estimates from the
  progress lines, less 3 s for restarting the nodes. The move completed, but after the benchmark's limit of 30 s for a step, which
  makes a run incorrect. The benchmark therefore did not wait for fresh regions. The host had little contention, and the cause is unknown.
- Both runs were then terminated without a result of the check or of the restore, so it is unknown whether the views were correct.
- The second run also printed `node site-a-1 has stopped`, probably because `timeout` signals the nodes too. That node's log ends
  with its snapshots installed and three elections won, 36 s after it had started with an empty directory.
- The third run's output has only a `NoSuchFileException` from `LocalTestbed.removeCluster`: a history file disappeared while the
  cluster's directory was being deleted.

## Steady load

An earlier comparison with `bin/tieline bench steady`; its options and hardware are not recorded here. All six runs were `correct`.
The host was heavily contended and all ranges overlap, so these runs show neither a gain nor a loss. They were not repeated on a later commit.

| Commit | CPU wait, s | `lag_p99_ms` | `server_cpu_cores` | `cross_site_mbit_s` |
|---|---|---|---|---|
| 0.2.0 | 629 | 7,295 | 10.7 | 287 |
| 547a8ed5 | 591 | 337 | 10.4 | 247 |
| 0.2.0 | 101 | 1,929 | 9.8 | 215 |
| 547a8ed5 | 560 | 1,048 | 14.5 | 228 |
| 0.2.0 | 103 | 210 | 4.0 | 205 |
| 547a8ed5 | 181 | 122 | 4.4 | 134 |
