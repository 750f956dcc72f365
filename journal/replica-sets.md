# One leader per replica set

## Problem

Every node led some partitions and followed others, so each paid for rounds, frames and syncs whatever the load. Four sites at 2% of the load took
3.3 cores on a machine where the full load took about 5. The simulator counted 77,000 frames a second between the nodes of 4 sites of 30, without a subscriber.

## Mechanism

| Option | |
|---|---|
| One Raft group per set, with slices | Not built. Spreading and merging would move state between logs, and an upgrade would need a merge |
| One group per partition, all led by one node | Chosen. A node's groups already share rounds, frames, syncs and ticks, and spreading is a leadership transfer |

A group still costs one message in each frame. An upgraded site keeps its number of partitions.

## Concentrated against spread

The commit "Spread leadership over all nodes" is the other side. The runs alternated, with 4 sites of 3 nodes, 1M readings/s and the generator on one slow,
noisy 8-core machine. They preceded the later work on failover and on the apply loop.

| | One leader | Spread |
|---|---|---|
| `steady`: cores | 2.24, 2.62, 2.62 | 4.32, 3.92, 4.08 |
| Of those, the JIT compiler | 0.21, 0.19, 0.21 | 0.81, 0.70, 0.68 |
| Lag p99, ms | 117, 119, 123 | 137, 359, 123 |
| `burst`: lag p99, ms | 323, 278, 607 | 358, 667, 494 |
| `crash`, the busiest node at full load: write pause, ms | 486, 1,414, 668 | 369, 1,025, 1,164 |
| Highest lag, ms | 643, 1,669, 752 | 715, 1,268, 1,546 |
| 3 sites of 15 nodes, 75,000 readings/s, on the old data path: cores, one run | 2.4 | 5.9 |
| Simulated 4 sites of 30: frames a second between nodes | 6,300 | 77,100 |

One leader was chosen. Its write pause was a third longer in two pairs of three, which this noise cannot settle.

A node without replicas ticks once a second instead of 25 times, and one without links pings once instead of five times. It sends 13 frames a second
in the simulator, and its loop used 1 to 3% of a core on separate machines. That change was not measured alone.

## When to spread

Event rates do not say when a node is full, so the catalog uses the CPU time of its loop. The first thresholds were 60% to spread and 45% to merge,
after 10 s of CPU time. Look-ups and uncompiled code then spread a site in its first seconds, and it never merged, because each owner counts the fixed cost
of rounds again. They are now 75%, 60% and 25 s. On the slow machine, one site at 1M readings/s still spread, and then took 1.53 cores against 1.63.

The limit of 640,000 sources per set is reasoned from restore times. No other value was measured.

## Failover

A cut leader first left regions stale for 1.9 s on an overloaded host. One follower had won all seven elections, because the tie-break applied only
to simultaneous candidates. A follower that would win the tie-break now refuses the first pre-vote. Followers also replay, and subscribers probe,
while the leader is only suspected. In the simulator, the probes alone took the highest age after a delay of 150 ms from 985-1,128 ms to 759-877 ms.
Their threshold was raised afterwards, because a healthy round trip of 80 ms reached it.

`bench faults` on 8 cores, one run each: the longest stale time, and the lag p99 from 3 s on against that before the fault, in ms.

| Fault | 2 sites of 6, 500,000 readings/s | 4 sites of 3, 1M readings/s |
|---|---|---|
| Delay | 0; 83, 72 | 265; 356, 241 |
| Loss | 0; 63, 85 | 340; 226, 156 |
| 3 Mbit/s | 0; 70, 70 | **2,535**; 1,074, 174 |
| Slow disk | 0; 73, 61 | 0; 258, 194 |
| Cut | 0; 72, 66 | **900**; 226, 203 |
| Pause | 0; 64, 64 | 414; 258, 139 |
| Kill | 0; 117, 63 | 0; 218, 201 |
| Two nodes; a rack; a restart beside a dead node | 0, 0, 0; 80, 88 and 104 against 64, 64 and 72 | |
| Rolling restart: stale reads | 0 | **1.1%** |
| Power loss, one node absent | Resumed after 8.8 s | |
| A pair of sites, both directions; one | | 300 and 0; 159 and 170 |

The misses in the last column were not traced. Twelve nodes share the cores there, and a new leader compiles code that it has not run before.

## On two-core machines

With 24 machines, TLS, half of the gateways without sequences and 100 subscribers, the lag p99 was 260 to 380 ms, and leaders' loops were 30 to 55% busy.
The first guess was that one leader is too few. But a run in which leadership had spread had the same median of 150 ms, and a p99 of 280.

- A site's 25 clients all read from its leader, which sends 400 frames a second to clients. In one run with a variant per site, the median and p99 were 155 and 258 ms and 151 and 267
  unchanged, 121 and 234 with clients divided over the nodes, and 112 and 216 with 1,500 frames a second.
  The commit "Raise the frame budget of a node with dozens of clients" does that. The next one reverts it, until it has had alternating runs.
- A leader sent 30 to 40 MB/s. Encoding checkpoints, for the log and for the standby, blocked its loop for up to 0.5 s in 15 s.
- Loading and the first readings stall cold processes for up to 0.9 s, which causes elections in the first 30 s.

## A cycle of links

Replicas without an owner could subscribe to each other. Each conversion between their clocks made the proof older, so they passed it around without end, and
an age reached an hour in 8 s. Withholding older proofs from sweeps did not stop it. A status now names the upstream nodes even without a path, and one node leaves the cycle.
