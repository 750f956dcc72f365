# Remote inputs: in the log, or beside it

## Problem

A region links 7,000 transformers in other partitions. Logging their rows puts a second commit on the path of every
reading, and makes two followers apply rows that could be fetched again.

## Options

`bench steady --sites 1 --meters 350000 --regions 1 --seconds 10 --warm-up-seconds 12`, three runs. The three builds ran at
the same time on a busy machine, and every run was correct.

| | Lag p50, ms | Lag p99, ms | Server cores |
|---|---|---|---|
| Logged; a sweep as soon as the last is applied, at least 4 ms apart | 30.5, 32.2, 31.0 | 49, 61, 54 | 1.37, 1.48, 1.36 |
| **Logged; a sweep just before each replication round** | 23.8, 25.4, 24.1 | 40, 51, 39 | 1.41, 1.50, 1.38 |
| Not logged (commit 4f09c42, reverted by b8f06a2), sweeps as in the first line | 16.5, 18.0, 16.7 | 38, 39, 53 | 1.40, 1.50, 1.35 |

In the first line, a sweep right after a commit waited for the next 10 ms round, and the rows that arrived meanwhile waited
for two. Sweeping at the last moment gains 7 ms.

The prototype without the log applies rows at the owner at once, and numbers versions between log indexes. It writes no
checkpoint, so it is an upper bound. It gains another 7 ms at the median, nothing that shows at p99, and no CPU. The guess had
been that followers and syncs were a large part of the cost. But a row takes 8 to 9 B of log and 40 ns on a follower, and
shares the round that the readings need anyway.

## Choice

Logged. Without the log, a new owner during a partition has no rows for the inputs that are cut off: its region drops their
power, and `failoverDuringACutKeepsTheRowsAndEstimatesTheAge` fails. Checkpoints would bring back older rows than readers
have seen. Versions between log indexes also take 12 of the 53 bits, which forced recovery needs.

## Fan-in

`PartitionBenchmark inputs N 20` changes a fifth of the inputs in each sweep.

| Inputs | Per row at the owner | Per sweep |
|---|---|---|
| 7,000 | 310-436 ns | 0.5 ms |
| 70,000 | 911-934 ns | 13 ms |

The work per row is constant, but the time is not: 7,000 rows take 1.2 MB and fit in the second-level cache, and 70,000 do
not. Ten times the links cost 27 times as much, so in this benchmark the cost grows faster than linearly.
[Row path](row-path.md) has the later figures.
