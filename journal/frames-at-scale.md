# Frames and hops on 120 servers

## Problem

On 120 virtual servers of two cores, an owner sent 4,200 and received 4,400 packets a second in the storm. The virtual network took 0.7 cores for them, and the event loop waited for a core as long as it ran.
The steady lag p99 was 234 to 334 ms, against a limit of 85. Every node served clients, so it followed most partitions and forwarded them for its row of the grid. A region's row waited in seven queues.

## Options, simulated

`LoadedGrid` ran 120 production nodes, 90 of them with replicas, with 2,000 feeds and the storm's 2,000 subscribers. Sites were 15 to 40 ms apart. Each frame took 55 µs at both ends, a sync 1 to 4 ms,
and random pauses of 6 ms on average took about a tenth of each node's time. Each row is one seed and 2 s, with about 400 markers, so a p99 is good to about 10 ms.
The commit "Experiment with the frames of 120 simulated nodes" has the driver and the switches; the next one reverts it.

| | Frames/s that a node sends, with replicas | Without | Sent and received, mean | Lag p50, p99 ms |
|---|---|---|---|---|
| The grid, with rounds of 10 ms | 2,231 | 1,411 | 3,679 | 120, 207 |
| Only rounds of 20 ms | 2,027 | 1,401 | 3,372 | 125, 213 |
| Only no intermediate nodes | 2,839 | 1,049 | 4,424 | 130, 229 |
| Only no budget between nodes | 5,843 | 3,583 | 10,223 | 99, 193 |
| Only sweeps of transformers and meters every 100 ms | 2,229 | 1,393 | 3,668 | 120, 212 |
| Only dedicated relays | 1,278 | 3,033 | 3,015 | 95, 166 |
| Dedicated relays and rounds of 20 ms | 879 | 3,033 | 2,415 | 102, 170 |
| **Also urgent rows, and budgets of 2,000** | 881 | 3,381 | 2,530 | 92, 162 |

- **A budget is always spent.** While every connection has something to send, fewer rows or longer rounds save no link frame. Slower bulk rows only raised the median age from 128 to 198 ms, because
  each partition also has substations, of high priority. What saves frames is fewer connections with traffic.
- **Dedicated relays** remove those connections from the owners, and two hops from each crossing. The 30 servers without replicas were idle.
- **Rounds of 20 ms** then save 31% of an owner's frames for 7 ms. A round counts as late, and goes to all four followers, after 18 ms instead of 8. Small sites keep 10 ms.
- **Urgent rows** need no new priority: a pinned type with fewer views than there are partitions must span partitions. Rows of other types travel in their frames.

A dedicated relay's budget later became 3,000 frames for clients, halved as it gets busy. That step was not measured alone.

Not built:

| | Why |
|---|---|
| A region's owner subscribes at each input's owner | It saves one hop of about 1 ms. A successor would need 20 TLS dials to other sites, where a relay still has the rows |
| A relay sends partials just before the subscriber's round | By count it saves 5 ms less than forwarding at once, and a late timer costs a whole round |
| Rounds of 10 ms at the regions' owners | 5 ms less, for twice the region frames in every site |
| One write and TLS record per peer and cycle | It was already so for each connection. Merging the services would let bulk traffic delay heartbeats |
| Credit in other frames | Credit flows against the rows, on a connection that has no other frames. It is 10 a second |
| A cheaper frame | An owner's profile was flat: the send call had 6% of the loop's samples, and no other method 4% |

## TCP acknowledgements

Pure acknowledgements per frame of 60 to 400 bytes, on loopback with Linux 7.3. Intervals varied by half, one in 25 was 60 ms, and the reader answered twice a second, as a client does.

| Mean interval | 10 ms | 20 ms | 30 ms | 40 ms |
|---|---|---|---|---|
| Default | 0.57 | 0.55 | 0.65 | 0.87 |
| **`TCP_QUICKACK` off after each read** | 0.51 | 0.50 | 0.53 | 0.69 |

Wrong guess: that every frame drew an acknowledgement. With even intervals under 40 ms only every second does, with or without the option. The option only undoes what a pause does.

## The lag's share of each hop

Mean ms, without the delay between sites. On the servers, one run of `bench steady`; its waits are those of a frame's first change, on the 5 relays and 17 owners that were sampled.

| Step | Simulated: the grid | Simulated: now | 120 servers, before urgent rows |
|---|---|---|---|
| Gateway, first round and commit | 13 | 17 | 26 (median) |
| To the region's owner, second round and commit | 30 | 19 | 0 to 0.3 at the owner, 0 to 7 at the relay; the round was not measured |
| To the subscriber | 42 | 21 | 0 to 0.3 at the owner, 0 to 7 at the relay, 11 to 34 for the client's frame |
| All | 85 | 57 | About 54, for the worst region and site |

`tieline_link_flush_wait_seconds_total` and `tieline_sent_frames_total` give the servers' figures.

## On the servers

One run each. The later builds also have changes to ingest, placement and topology changes, so these are not the gains of this page alone.

| Storm, seconds 100 to 120, median server | Before | After |
|---|---|---|
| An owner's packets a second: sent, received | 4,200, 4,400 | 1,900, 2,000 |
| Cores: the loop; in the run queue; outside the process | 0.36; 0.33; 0.76 | 0.21; 0.08; 0.38 |
| A dedicated relay's packets sent a second | | 4,000 in a site with ten; up to 7,600 with five or fewer |

`bench steady`, before urgent rows and the larger budgets, had a p50 of 134 ms and a p99 of 246 ms. In most seconds the highest lag of one generator's subscribers was 160 to 200 ms.

Two sites of three nodes with 100,000 meters ran twice, at the same time as a build without the changes that reach small sites. Their lag p99 was 68 and 74 ms, against 69 and 89.

## Failover

The highest age at a node 80 ms away, in the link model, over eight seeds. A new owner is elected after 260 ms. TLS adds a round trip to each dial.

| Power loss of | The owner | The first relay |
|---|---|---|
| Before | 651 to 691 ms | 623 to 660 ms |
| Relays keep idle connections to the replicas | 484 to 525 | 463 to 514 |
| **Also probes after 120 ms of silence** | 429 to 445 | 464 to 514 |

An idle connection does not notice a power loss. Its first use then costs one more round trip than a dial.

10,000 links were fresh 0.4 s after a cut of 6 s ended, while 20,000 rows changed each second (`DedicatedRelayTest`). That was not run on the servers.

## What stands in the way of 170 ms

A region waits for the slowest of about 20 owners, their followers and the relays. In the steady run the hosts took 0.67 cores or more from a tenth of the servers, and the p99 was 112 ms above the median.
All queues together now hold less than half of that. The largest is the client's frame: a site with five relays and 500 clients can send each only one frame in 35 to 40 ms.

Dedicated relays are also the busiest servers. A site needs idle nodes to have them, and replacing a slow or dead replica takes one away. Below three, every link of the site moves to the grid.
