# Slow machines

## Problem

On 120 virtual servers of 2 cores, a server whose host took 0.9 cores lost its partition, and its replica set then held 21 elections ([the time table](storm-time.md)). A later storm on a30f8786 had 211 changes of leader.
About 70 of those returned ownership to a preferred owner, and most others deposed a live leader. No reaction to load fired, because each read the loop's CPU time, which never exceeded 0.52 cores.
The loops spent as long again without a core. [The earlier work on slow nodes](slow-nodes.md) covers only networks and disks.

A model took all measurements below. Each storm is one run, on hosts whose contention differs from run to run, and includes other work.

## Measuring the wait

| Option | |
|---|---|
| The thread's run-queue time from `/proc` | Not built. It needs Linux, and misses a stopped virtual machine |
| The lateness of ticks | Used only for single stalls. It cannot tell a half-speed machine with spare time from one without |
| **The wall time outside the wait for sockets, plus any wait past its deadline** | Chosen. It needs no system call. Minus the CPU time, it is the time without a core. It misses a short delay between a packet and the wake-up |

The first plan was to give this figure to the existing rules and stop. That would have been wrong: in a storm the *median* loop was 72% busy, so half of the site would have counted as saturated and copied replicas to the other half.
A local cold start showed such moves. Replicas therefore move only for CPU time, and a machine is slow only relative to the median.

## Moving ownership

`bench steady --sites 1 --nodes-per-site 5 --meters 250000 --rate 250000 --sequences mixed` on 8 cores of a shared machine. From 15 s before the window, one node had a single core, beside three busy loops. One run each:

| | Lag p50, ms | Lag p99, ms | Stale reads | Changes of owner |
|---|---|---|---|---|
| a30f8786 | 163 | 660 | 2.3% | 0 |
| With the detector | 31 | 84 | 0 | 1 |

`bench faults --faults slow-cpu` moved both partitions 4 s after the fault began.

On the 120 servers, the first version made 54 such moves in one storm. The former owner typically had 0.8 stolen cores, and the new one 0.15. Ten to thirty seconds later the difference had mostly remained, and after a minute it had often gone.
Three of its rules were wrong:

| First version | What happened | Now |
|---|---|---|
| A spare replaces a node that is slow for 35 s | 105 replicas moved. The contention had usually ended, and the spares were the site's relays | After 5 minutes |
| The new owner is the member with the fewest events | That was once the owner of a region, whose loop had twice the work of its peers. With two partitions it kept a region stale for 22 s | The member with the least busy time, and a saturated owner of two gives one away |
| A node that has stalled is no successor | Where four of five stalled, all of an owner's partitions had one successor. It stalled too, and another node replayed all four for 1.3 s | A stall only counts against a new choice, and for less than a second partition of the same owner |

## Elections

Stalls of the leader's own loop already lengthened the timeout, but only after the first one. In many needless elections the deposed leader answered the vote request at once, so the network may have stalled too.
Followers now measure the silences themselves, and the timeout doubles after a change of leader. Doubling again after each further change was not built: 800 ms would make the next real failover miss the 1 s.

| Storm on 120 servers | Changes of leader | Planned, or after a power loss | Needless |
|---|---|---|---|
| a30f8786 | 211, with the cold start | About 70 | About 140 |
| 1f62c06e | 45, from `cluster init` until 90 s after the storm | 40 | 5, of which 3 in the storm |

The first row is estimated from the timing of log lines. The second counts as needless each election after over 100 ms of silence without a power loss. Two smaller causes were in the logs of the first run and its successor:

- The catalog's leader declared *itself* dead in the cold start, because every status took over 600 ms. A late answer now counts as a sign of life.
- Unanswered probes deposed a stalled leader after 280 ms, before its longer timeout ended. That rule now needs entries that still arrive.

## The takeover

A temporary patch logged each step of `bench crash --sites 1 --meters 250000 --nodes-per-site 5 --rate 312500 --sequences mixed`, on 8 shared cores. After the pause of an owner:

| ms | |
|---|---|
| 240 | The voters suspect it |
| 275 | The successors are elected, with nothing to replay |
| 350 | They serve |
| 510 | The gateway's first 2,048 readings are acknowledged, after a look-up |
| 610 | The feed has not confirmed, and is logged as lost. Regions are stale from 690 |
| 870 | The backlog is saved, in the fourth round of the gateway's slow start |
| 1,290 | The regions are fresh |

So the staleness came from the slow start. [An earlier comparison](warm-successors.md) had removed it without a visible gain, because whole runs vary more than that.
This time the two variants alternated between ten pauses of one run of `bench faults`, and the gateway timed its own backlog of about 22,000 readings:

| | Until the backlog was saved, by partition, ms | Median | Pauses with a stale region |
|---|---|---|---|
| Slow start | 162, 188, 233, 241, 247, 313, 363, 388, 412, 482 | 280 | 2 of 5 |
| One round | 64, 97, 105, 164, 166, 168, 228, 389 | 165 | 1 of 5, the run's first |

With every change, three runs of that `bench crash` command were correct. **Two still had stale reads.** The first ran while other work saturated the host, and had a median lag of 112 ms instead of 25.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Stale reads, of about 30,000 | 680 | 0 | 102 |
| Highest lag, ms | 749 | 464 | 545 |
| Write pause, ms | 891 | 482 | 560 |

## Placement

- **Replicas on all servers of a site:** not built. The servers without replicas became the [dedicated relays](frames-at-scale.md), and a replica costs a loop about 0.13 cores even without a partition of its own.
- **Fewer meters for a region's owner:** not built. Before a storm one such loop used 0.32 cores, and its set's other owners 0.13 to 0.19. One more partition cost a loop 0.09 to 0.13, so that is the most that it could gain.
  The owner of a region now gets further partitions last.

## What stands in the way

In the storm on 1f62c06e, regions were stale twice, for at most 340 ms. One was the needless election of an owner with two partitions, and the other a power loss in the restoration, with a lag of 1,032 ms.
Each contained a remark pause of the collector, of 107 and 83 ms. In the two other power losses of owners the lag stayed under 500 ms. A new owner also compiles code: 0.4 cores for several seconds.

In a further storm one server was slowed on purpose. It was deposed at second 8, when 20 reads of regions were stale. Its lightly loaded loop then waited too little to count as slow, so ownership returned at second 31, and left for good at 58.

A feed that does not confirm within 600 ms of the former owner's last entry, or 300 ms of the takeover, is lost. An HTTP gateway that posts every 200 ms needs two posts for that.
A later deadline would turn a region stale that the loss only degrades, so it was left alone.

## The standby's deltas

In one warm-up of 0.3.0, two deltas did not match their checksums. That did not recur in four later runs, and `tieline_replay_divergences_total` was 0 on every node of the first three. A divergence of replicas cannot cause it:
the owner encodes a delta only if the length and checksum of its base equal the holder's. The same warning is logged if the holder's file of that base is missing, which is the likelier cause, but was not shown.
