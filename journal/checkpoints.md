# Followers that store, and checkpoints

## Problem

Every reading was applied three times. Followers and snapshots took over 30% of the CPU at capacity, although followers skipped the
views, and their deferred work [stalled the loop](follower-stalls.md). A snapshot had 108 B per meter.

## Design

The leader logs its snapshot bytes as entries of their own kind. A follower only notes their indexes, and trims its log up to the
state's index. Its state machine lags until it needs the state; see [Replication](../docs/replication.md#checkpoints).

| Option | Result |
|---|---|
| Followers free their rows | A takeover must then allocate them and hash every id. Not built: a restore reuses the old arrays |
| Send checkpoints outside the log | Saves their disk writes, but needs its own flow control, and recovery could not use them. Not built |
| Pack rows without knowing their layout | Chosen: 17 to 21 B per meter with front-coded ids. Warm, 40 ns per meter to write and 60 ns to restore |
| Replay beside a running loop | Look-ups read a follower's state, and the log moves its entries. Not built: the loop waits for up to four workers |

A reading is now applied 1.03 times instead of 3. A follower's engine reads one header per entry and copies nothing; before, it copied
and decoded every entry. `EntryQueue` and `DerivedChanges` are gone. A node has two timers for this work instead of one, and neither runs per reading.

## Store against apply

f5f014e9 is the side that applies, and the next commit reverts it. Its followers evaluate views too, which 0.1.0's did not, and have no
checkpoint to skip to when they fall behind. So it overstates the gain over 0.1.0's followers.

Runs alternated on 8-core virtual machines with busy hosts, with one site and 2M meters: 1M/s just before d3376059, the rest on 42530d41.

| | Store | Apply |
|---|---|---|
| 1M/s: cores | 1.60, 1.73, 1.59 | 2.61, 2.50, 2.54 |
| p99 lag, ms | 55, 72, 46 | 79, 62, 69 |
| Largest RSS, MiB | 907, 886, 875 | 753, 742, 742 |
| 3M/s: cores | 2.37, 2.61, 2.62 | 2.99, 3.67, 3.44 |
| p99 lag, ms | 80, 120, 136 | 156, 380, 1,757 |
| `capacity`: readings per second | 11.4M, 13.5M | No result, 4.8M |
| Per CPU-second | 4.8M, 5.6M | No result, 1.3M with a backlog |

A third `capacity` run shared its machine by mistake, and is omitted. In a profile of the rate search, encoding took 2.1% of the CPU,
replays 2.5%, snapshot files 1.7% and storing 0.3%: about 13 ns per reading. That omits the chunks' share of the log's I/O, and 3.1% for
allocating log blocks while the rate rose.

`crash --sites 1 --warm-up-seconds 45 --seconds 18`, in which one node takes over up to 12 partitions:

| | Write pause, ms | Highest lag, ms |
|---|---|---|
| Store | 1,030, 1,081, 696 | 1,378, 1,406, 888 |
| Apply | 793, 942, 456 | 939, 1,376, 530 |
| 0.1.0 | 1,192, 1,023, 955 | 1,450, 1,149, 1,060 |
| Store, with one thread | 1,644, 1,681, 1,873 | 1,495, 1,532, 2,109 |
| Store, without samples | 665, 885, 1,125 | 789, 1,076, 1,241 |

Storing costs about 200 ms of failover and 140 MiB there, and saves a third of the CPU. Samples showed no gain in failover. In traced runs
the followers had led partitions during the start, which may have compiled the same code. Samples stay, because they detect divergence.

With 500,000 meters in the site, the pause was 320 and 351 ms, and the highest lag 325 and 354 ms. With four such sites on 8 cores
the compilers are starved: two builds before 4cc93abd paused for 981 and 604 ms, and 0.1.0 for 457.

**Not measured: a crash at the peak rate.** Three runs at 4M/s, two that store and one that applies, gave no result. In the one
examined, the lag was 14 s before the kill, the restarted node took about 30 s to be ready, and readings were still unacknowledged
120 s after the load ended. It is unknown how much of that was the overloaded machine.

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| Both followers should replay while there is no leader | The winner needs the other's vote and acknowledgements. A restarted node's steps took up to 140 ms each. Pause at 500,000 meters: 477 and 923 ms | Replay early only in a warm process, and stop when the election starts (8daba47d). With staggered checkpoints and reused arrays: 372 and 378 ms |
| A partition should serve as soon as it has replayed | Its backlog starved the other replays; the last of 12 served 1.35 s after its election | They serve together (4cc93abd): 0.29 s. One trace each |
| Pace chunks in bytes per second | By reasoning, that gives the most chunks to the slowest commits | Pace them by the node's commands |
| 1 MiB of chunks per commit is enough | An overloaded node had an RSS of 2.7 GB. By inference, checkpoints fell behind | No such limit, and a follower replays an overlong log (079cb694) |
| Skipping entries makes recovery cheap | It still loaded them. The heap reached 1.3 GB, with pauses of over 300 ms | Recovery drops them as it reads (ab84c21c). RSS 1,372 and 1,710 MiB before; 1,016 to 1,229 after |
| Chunks are like other entries | They displaced the commands that delayed voters lacked. A voter that was elected just after the resulting snapshot made every source silent | They do not count against the retained log, and a snapshot has its last command's age |

## The interval

At 1M/s, 8 s instead of 3 s took 1.70, 1.51 and 1.45 cores, with a p99 lag of 57, 40 and 39 ms and an RSS of 924 to 1,059 MiB.
It was not adopted, because a takeover would replay almost three times as much.

At first the commands since a checkpoint needed only half its size. With timestamps as sequences, up to two thirds of a leader's traffic were
then checkpoints. They now need its whole size (b9ffd270). That change was not measured.

## Outside the loop

Encoding a checkpoint held the loop for 6M to 8M steps of `LoopTaskWorkTest`, whose limit is 3M, and on a shared machine for up to 86 ms. Now `WireWriter.writeLater` records a section, and `freezeValues` copies the arrays that it reads into pooled ones.
A worker then joins the sections, so every `writeSnapshot` method stayed one method, with the same bytes. The steady phase of that test passes.

| Option | Verdict |
|---|---|
| **Copy the arrays, and encode on a worker** | Chosen. One state at a time per node bounds the copies to about one partition's rows |
| Copy-on-write pages | Not built: a check on every reading |
| **Decode into a new graph on a worker, and swap it in** | Chosen for followers. It cannot reuse the old arrays, so an elected replica still restores on the loop |
| Replay on a worker | Not built: look-ups and the history read a follower's state. The loop replays 24 KiB per task instead |

The gain in lag was not measured by itself. A node's start still recovers its log in one task, during which it serves nothing; only the decoding of its states is parallel.
