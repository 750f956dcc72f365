# The cost of the fixes since disk format 2

Each comparison has three alternating runs per commit on 32 otherwise idle cores, with 2M meters and 1M readings/s. Cells have the median, and
the range in parentheses. Every run passed its correctness check.

## Release 0.2.0

| | a99bac65 | a5c71ccd |
|---|---|---|
| `bench steady --seconds 20 --warm-up-seconds 30`: region lag p99, ms | 142 (115-146) | 188 (177-196) |
| Global region lag p99, ms | 99 (80-104) | 150 (142-160) |
| Acknowledgement p99, ms | 26 (23-28) | 44 (42-49) |
| CPU, cores | 3.1 (2.6-3.4) | 3.6 (3.5-3.8) |
| Resident memory of the largest node, MiB | 437 (433-447) | 641 (634-689) |
| Traffic between sites, Mbit/s | 53 (51-57) | 150 (144-158) |
| `bench crash --seconds 18 --warm-up-seconds 45`: longest write pause, ms | 368 (330-460) | 573 (557-1,572) |
| Highest lag, ms | 552 (466-727) | 752 (687-1,476) |
| Restart, s | 3.1 (3.0-3.8) | 4.5 (4.2-4.8) |
| `bench capacity --sites 1 --rate 4000000 --seconds 12 --warm-up-seconds 20`: million readings/s | 19.7 (18.1-21.3) | 5.2 (4.9-6.1) |
| Million readings per CPU-second | 6.2 (6.0-7.3) | 1.8 (1.8-2.0) |
| Acknowledgement p99, s | 0.4 (0.2-0.6) | 0.5 (0.4-109); that run was not traced |
| Million readings refused in the search, and resent | 0 | 12.6 (11.9-27.2) |
| Resident memory of the largest node, MiB | 1,445 | 3,166 |

`bench site-loss --seconds 12 --warm-up-seconds 10`, whose third pair of runs had a busy host:

| | a99bac65 | ab2f27d3 |
|---|---|---|
| The standby's highest lag, s | 11.3 (11.2-11.8) | 13.5 (12.3-14.2) |
| Move, s | 3.3 (3.3-5.2) | 13.6 (11.1-13.8) |
| Longest stale region in the move, s | 0.2 (0.2-0.6) | 2.0 (1.1-2.5) |
| Takeover, s | 1.9 (1.6-2.1) | 2.9 (2.4-3.6) |
| Region lag p99 after that short warm-up, ms | 205 (197-230) | 643 (354-1,148) |

## Earlier commits

`bench steady --seconds 20 --warm-up-seconds 30`:

| | a99bac65 | b23bb823 |
|---|---|---|
| Region lag p99, ms | 131 (119-134) | 133 (128-140) |
| Global region lag p99, ms | 87 (80-96) | 102 (89-105) |
| Acknowledgement p99, ms | 23.5 | 35.6 |
| CPU, cores | 2.6 | 2.9 |
| Resident memory per node, MiB | 437 | 573 |
| Traffic between sites, Mbit/s | 57 | 133 |

`bench site-loss --seconds 12 --warm-up-seconds 10`:

| | a99bac65 | 86c7e3fb |
|---|---|---|
| The standby's highest lag, s | 11.2 (11.2-11.3) | 13.0 (12.7-13.9) |
| Backup, MB | 43 | 122 |
| Move, s | 4.1 | 10.4 |
| Longest stale region in the move, s | 0.4 (0.2-0.6) | 0.8 (0.6-2.2) |
| In the move back, s | 0.16 | 0.37 |
| In the return, s | 0.9 | 1.8 |
| Takeover, s | 1.5 | 2.5 |
| Restore, s | 4.9 | 5.0 |
| Readings refused as `overloaded`, and resent | 0 | About 2.0M |

The probable cause of the larger state is the digests of [identity-1](bugs/identity-1-values-not-compared.md); no run isolated them.

On 2935511f, `bench site-loss` failed its correctness check in three of three runs:
[the load generator resent other values](bugs/identity-3-generator-resends-other-values.md).

The later fixes, with the same `bench steady`:

| | dfd1578e | be718c4b |
|---|---|---|
| Region lag p99, ms | 136 (132-136) | 150 (128-168) |
| Global region lag p99, ms | 97 (94-118) | 105 (90-138) |
| Acknowledgement p99, ms | 41 (35-41) | 41 (38-55) |
| CPU, cores | 3.4 (3.1-3.6) | 3.2 (2.9-4.2) |
| Traffic between sites, Mbit/s | 143 (123-155) | 145 (133-154) |

The ranges overlap in every row. The host was busy during the first pair of runs, which has be718c4b's worst lag and CPU.

With the same `bench site-loss`, in which dfd1578e's first run exceeded a limit of 170 s on a busy host:

| | dfd1578e, two runs | 7a363a3e |
|---|---|---|
| The standby's highest lag, s | 12.7, 14.3 | 12.8 (12.3-12.8) |
| Move, s | 9.8, 10.7 | 11.6 (11.5-12.9) |
| Takeover, s | 2.9, 2.9 | 3.2 (2.7-4.0) |
| Restore, s | 5.4, 5.4 | 5.4 (5.1-5.6) |
