# Timing on real processes

`verify cluster --tls` with 12 to 16 nodes on 8 cores failed its speed checks in 10 of 12 runs. The suspects were TLS
handshakes, redials, the collector, snapshots and the checker itself.

## The CPU goes to the JIT compiler

CPU by thread, for seed 744 with 16 nodes, 90 s of faults, on 8 cores of a shared machine:

| Threads | CPU-seconds of 1,023 |
|---|---|
| The nodes' optimizing compilers | 384 |
| Their event loops; HTTP loops | 170; 110 |
| Their first-tier compilers; start-up | 62; 48 |
| The checker | 151 |
| TLS handshakes | 20 |
| The nodes' collectors | 5 |

The collector was innocent. All 8 cores were busy for the first 65 s, with 48 compiler threads that never block beside
the loops. The JDK's TLS made it worse in both directions: its cryptography is slow until that compiler has compiled it,
and it adds to the compiler's queue. The nodes then missed their timeouts, and each redial added a handshake.

Each row is a run with TLS on an idle 8-core virtual machine. The machines differ in speed, and the runs did not
alternate. BoringSSL, the priority and the dial throttle were measured only together; [Gains](gains.md) has their commit against its parent.

| Build | Nodes | Seeds | First fresh after | Violations |
|---|---|---|---|---|
| Before (be12683) | 16 | 744, 748 | over 60 s in both | 105,546 and 515 |
| BoringSSL, compiler at nice 10, dial throttle | 16 | 744, 748 | 24 s; over 60 s | 2 and 26 |
| The same without the optimizing compiler | 16 | 744, 748 | 7 s in both | 0 and 0 |
| Also the JSON mapper loaded at start | 12, 16 | 750-752, 760-765, 770-772 | 4 to 17 s in the nine that were noted | 0 in eleven runs; 3 in seed 752 |
| The same with the optimizing compiler | 12 | 773, 774 | 11 and 9 s | 0 and 0 |

- A lower priority is not enough at two nodes per core: code that waits for the optimizing compiler runs with profiling,
  and the loops used only a fifth more CPU without that compiler (222 against 185 s). A local cluster with more nodes
  than cores therefore runs without it. That is a setting for a crowded machine, and no change to a deployed node.
- Two runs had pairs of late replies with status 200 from one node, seconds after the start. A stack sampler found the
  HTTP thread loading 400 Jackson classes for its first WebSocket message, for over a second.
- Seed 752 ran on the slowest machine. One node answered three POSTs after 1.6 to 1.7 s; the cause was not isolated.
- An AOT cache was [tried later](frames.md#an-aot-cache).

## Redials

Each of four services dialled each cut peer five times a second. `DialThrottle` replaces that by 40 probes a second per
process. A backoff per peer would be simpler, but it adds its interval to every heal. Here the first probe that succeeds
redials all peers, so a heal of many peers is noticed within 25 ms. Its gain in CPU was not measured by itself.

## Overload

`bench overload --sites 1` offers 10M readings/s. Overload alone was harmless: 4.9M/s were saved, the writers blocked,
and the lag was under a second 1.1 s after its end. The slow recovery needed a stall as well. Two of the three nodes
were therefore paused for 3 s, in which the client refused over 100M readings. One run each, on 8 shared cores:

| Build | Saved per second after the pause | Recovery | Next 20 s: lag p50; stale reads |
|---|---|---|---|
| Before | 2.2-2.7M, from 4.9M | 11.1 s | 751 ms; 47% |
| Refused readings resent as backfill; gaps shortened in place | 2.6-4.2M, from 3.6M | 1.7 s | 494 ms; 2.8% |
| Also a backfill window by delay, and the faster engine | 6.9-8.5M, from 5.4M | 1.7 s | 233 ms; 0.3% |

The generator had resent refused readings as current ones, against the client's documentation. Each was late, so every
replica decoded and encoded all gaps of its meter: half of the loop's samples. The feed waited for them, so the views
stayed stale until the backlog was gone.

Backfill had a fixed limit per partition, but 24 partitions share three threads. `BackfillWindow` now shrinks while
backfill takes over 50 ms to apply. Under overload the slower follower still falls behind by more than 8 MiB and gets
snapshots; the goodput did not drop while it did.

## Failover

A paused owner at 250,000 readings/s per site, from time stamps in the nodes and the client, on 8 shared cores:

| Milliseconds from the pause until | Before | Own stalls ignored | Also the changes below |
|---|---|---|---|
| the election | 640 | 285 | 220 |
| the last new owner serves | not measured | 450 | 350-370 |
| the client has moved | not measured | 470 | 370-390 |
| `write_pause_max_ms` | 823 | 611 | 440, 447 |

The first column was the failure detector. A node that has stalled lengthens timeouts, and it applied that to its own
wait for the leader too. A node that had restarted 8 s earlier thus delayed the election, although its clock already
stops while it stalls. Now only the leader's stalls count, and only above 80 ms. On an idle 32-core machine, in three
alternating runs of `bench crash`, that gave 460, 665 and 663 ms against 839, 1,296 and 820. On an 8-core machine with
one site it showed no gain: 657, 538 and 664 ms against 509, 718 and 525.

The rest is cold code: a follower has never run the owner's paths, and defers its views. Each new owner's commits also
wait for its follower, which is taking over the other half of the partitions. The changes, [measured only together](gains.md):

- Followers compute the deferred views after 120 ms of silence, while they wait for the timeout anyway.
- The timeout is 200 ms instead of 240.
- The client's first round to a new owner has 2,048 events. With 8,192 and more, the oldest waited 140 ms for its reply.

[The slow failovers](failover.md) continues this.

## Packet loss

Copies had been stale 0.23% of the time with real 1% loss, and TCP's retransmission timeout was the suspect. Twelve
nodes ran in network namespaces, joined by a TUN forwarder with 30 to 80 ms of round trip and 1% loss; one run each:

| Checker's location | Build | Stale | Region's age at a Java client: p50, p99.9 |
|---|---|---|---|
| Outside the lossy paths | before 343b6df | 0 | 490, 683 ms |
| In the first site | 343b6df | 0.009% | 569, 969 ms |
| In the farthest site | 343b6df | 0.004% | 576, 925 ms |
| The same, with `tcp_rto_min_us` at 50 ms | 343b6df | 0.003% | 578, 928 ms |
| The same, with the default | be12683 | 0.031% | 555, 889 ms |

The suspect was wrong: the first site had 6 timeouts in 70 s against 636 fast retransmissions, because a proof follows
every 100 ms. No socket option was added. What is small is the margin: a region's age is 500 ms without any loss, 300 of
them from the checker's HTTP feeds, which post every 200 ms. A busy machine, or clients that cross the lossy paths
themselves, use up the rest.

## The demo on two cores

Six guided partitions in two runs on two cores were all fresh again at the first or second report after the heal,
within 3 s. The earlier run that stayed stale for 10 s had the optimizing compilers on, and shared its cores. With those
compilers on again, now at nice 10, three heals took at most 4.4, 2.8 and 3.0 s, so that failure did not recur.
