# Losing a site

**Problem.** A destroyed site lost its meters, topology and rules. Every region with a meter there stayed stale, and there was no backup.

One mechanism serves takeover, planned move and restore: a checkpoint of each partition is stored as a *seed* on every new voter, and a catalog then commits the
site's next *epoch*. It has 14 classes in `engine.standby`. A standby adds two copies on disk, and a buffer per partition at the owner. A holder checks once
a second; a cluster of one site has no holder.

## Checkpoints or the whole log

Commit 2f17124e adds a log stream to checkpoints that are taken less often, and 9c2b50fe reverts it. It has no replay at a takeover, so only
its steady cost is known. `bench steady`, 2M meters, 1M readings/s, 12 nodes on one machine with 8 cores, alternating; all runs were correct.

| Standby | Server cores | Lag p99, ms | Between sites, Mbit/s | RSS, MiB |
|---|---|---|---|---|
| None | 2.39, 2.26, 2.24 | 131, 115, 119 | 13 | 4,108, 4,231, 3,954 |
| **Checkpoints every 8 s** | 2.50, 2.35, 2.48 | 121, 115, 133 | 58 | 4,311, 4,271, 4,265 |
| The whole log | 2.35, 2.62, 2.40 | 154, 112, 109 | 111 | 4,179, 4,367, 4,341 |
| None, on a second machine | 2.74, 2.24, 2.20 | 253, 191, 152 | 13 | |
| Checkpoints, there | 2.64, 2.45, 2.46 | 187, 176, 165 | 57 | |

The standby costs 6% CPU in the mean of the six pairs; single pairs range from -4% to +12%. The log costs about the same, and would lose far less than the checkpoints'
11 s. Checkpoints were chosen because their traffic is half as much, does not grow with the rate, and leaves no backlog after a cut. Either needs a replay for exact counts.
A checkpoint has 22 bytes per meter with counters as sequences, and about 60 with timestamps; the comparison was not repeated with those.

In `bench partition`, `heal_ms` was 415, 458 and 453 with a standby, and 479, 424 and 463 without.

## Other decisions

Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who decides that a site is lost | An operator | A timeout: an isolated site keeps writing |
| Who commits a planned move | The site's own catalog | The destination's: a site that is cut off in between could not resume |
| What a planned move transfers | Checkpoints | Each actor through a topology change: 100,000 meters take over 5 s, and a site has 500,000 |
| The cluster id after a restore | A new one | The old one: a trial restore could disturb the original |

## Results

`bench site-loss`, the same load, 60 s of warm-up. Each cell lists the runs in seconds; all were correct. A and B have 8 cores. C is 16 cores of a machine that also had other work.

| | A | B | C |
|---|---|---|---|
| Highest standby lag | 11.3, 11.3, 11.2 | 11.2, 11.1, 11.2 | 11.3, 11.3, 11.3 |
| Takeover, until every region is fresh | 1.8, 1.8, 1.6 | 2.1, 1.9, 2.3 | 2.2, 2.2, 2.2 |
| Stale during the move there | 1.56, 2.03, 1.25 | 2.33, 2.37, 2.70 | 1.19, 1.63, 1.56 |
| Stale during the move back | 0.65, 0.94, 0.99 | 0.84, 1.37, 1.12 | 0.91, 0.74, 0.85 |
| Stale during the return onto new processes | 1.51, 2.26, 2.08 | 2.26, 4.05, 2.40 | 1.93, 2.56, 2.54 |
| The old nodes start and stop | 4.3, 4.9, 4.4 | 4.8, 5.9, 5.4 | 4.2, 4.5, 4.2 |
| Backup of 45 MB | 0.4, 0.4, 0.3 | 0.4, 0.4, 0.4 | 0.4, 0.4, 0.4 |
| Restore | 8.5, 9.7, 9.7 | 8.6, 8.8, 11.9 | 7.7, 7.2, 5.9 |

Before the work on the move, on four machines with one site each and no added delay: a machine was destroyed, and every region was fresh 8.3 s after `--confirm`. No reader saw a version
go backward. The moves left regions stale for about 2.0 s and 0.9 s. That is one run, without a replay or a return.

## Where a planned move takes its time

**The target of 2 s is met only in some runs.** The first guess was the restores. A profile on B showed 0.5 CPU-s of them per move, against 9 CPU-s of C2 compilation on the whole
machine in the same 4 s. But they block each destination's loop in turn, and the first election needs all three voters. The rest is code that the destination has never run.
One move onto processes that had just started took, from the suspension:

| Staged | Installed | Elected | All serving | Backlog applied |
|---|---|---|---|---|
| 0.7 s | 1.5 s | 1.6 s | 2.5 s | About 4 s |

| Change | Stale there, back, and onto new processes, in seconds |
|---|---|
| None, on A | 2.7, 1.8, 2.8; 0.9, 0.5, 1.5; 4.3, 2.2, 3.2 |
| The final restore reuses the tables of the trial, which builds them one partition at a time. Two runs on C and one on B, with a shorter warm-up | 1.7, 1.8, 1.9; 0.9, 0.6, 1.0; 3.5, 3.3, 3.2 |
| The same with all owners on the first node; one run on another machine, not kept | 2.2; 1.2; 7.6 |
| Two more trials, and owners on all three nodes, measured only together | The results above |

The trials make the command about 2 s longer. Not tried: running synthetic events through a new process, and moving one partition at a time, which needs an epoch per partition.

On a machine that lost 10 to 28% of its CPU time to other guests, the earlier code left regions stale for up to 19 s in two runs, and the standby lagged by up to 44 s. The copy yields to other traffic,
and starts again when an owner has no proof for a second, so an overloaded site has an old standby.

## What the simulator found

The `site-loss` workload failed in 9 of its first 10,000 seeds. [Reconciliation](reconciliation.md) has the faults during topology changes. The others:

- The version jump of a takeover used the newest published topology version. The lost site had jumped with a later one, so versions went backward.
- A copy had one sealed partition and an earlier checkpoint of its destination. The restored origin activated the edit and dropped the meter.
- A voter with a disk of an earlier epoch ignored vote requests, so two restarts blocked the group.
- A leader that had only adopted the epoch made its successor underestimate the outage, and count silent meters as live.
- A split waited for reservations that its site's move had dropped.

**Open.** The owner encodes a checkpoint for the standby in addition to those in its log. On nodes with 2 cores, that blocked it for 40 to 240 ms in 15 s.
A follower could serve the logged checkpoint instead.
