# The log in place

## Problem

Log, sockets, Raft and wake-ups cost 108 ns per reading at capacity, against a budget of 25, and 572 ns at 1M readings/s. Every entry was a heap array that the
collector moved, every client frame woke the leader, and every write went through the page cache.

## Design

A node copies an entry once, from its receive buffer into an off-heap `LogBlock`. The checksum, the direct write, both sends and the state machine read it there.
Blocks are counted by reference. A busy loop keeps its ingest sockets in a second epoll set, which it polls at the start of each round.

| Per reading on three nodes, counted in the code | Before | After |
|---|---|---|
| Copies in user space, without the collector's | 13; 16 in an entry under 128 KiB | 3; 2 more in an entry under 16 KiB, and up to 3 more for the first read of a split frame |
| Copies in the kernel | 8 | 5 |
| Timers on a round's path: pacer, cycle, commit, sync gate | 4, run by Netty tasks | 3, without tasks |
| Classes | | 7 added, 2 deleted |

Not built:

- Reading sockets straight into the record. A batch must be validated first, and TLS decrypts into a buffer of its own. The remaining copy was 9% of the harness's profile.
- A follower that syncs on its socket's thread. A stalled disk would then stop its heartbeat replies, so an append still has two thread hand-offs.

## Each change's gain

A harness, not committed, ran three nodes in one process with real sockets and files: 8 groups on one leader, a state machine that does nothing, checkpoints of 4 MiB, and 6M readings/s
of 16 B in batches of 20,000. The figures are ns per reading in the servers' and the collector's threads. The builds ran in rotation on an 8-core virtual machine,
which slowed by about a third at the end of the first rotation.

| Commit | Change | Runs | Median |
|---|---|---|---|
| 1452008a | Before | 193, 223, 205 | |
| 92df8f7e | Off-heap blocks; direct I/O | 151, 172, 165 | -20% |
| 5b9fe7d1 | Frames read in place; entries sent from blocks | 135, 166, 155 | -6% |
| 8ac13adc | Reads once per round; timers without tasks; no sync gate; a fixed period | 93, 136, 141 | -12% |
| eb7d53ea | The parent of the next line | 101, 123, 127 | |
| 22540028 | A round waits up to 4 MiB instead of 512 KiB | 98, 134, 126 | Within the noise |
| 86ce2e30 | Blocks on huge pages | 86, 120, 115 | -9% |
| 16d6afe3 | Checksum during the copy | 90, 108, 133 | Within the noise, so it was reverted |

The three lines after the first were measured with the fix 3911539d. The two doubtful changes also ran beside their parents, at 4M readings/s. The larger round, with batches of 35,000, gave
155, 124, 172 against 159, 128, 175. The checksum gave 146, 151, 159 against 146, 161, 159: it saves 5 ns on the disk's thread, and shows no gain in total.

The cost is about halved, and the budget is missed. In a profile of the harness before the last three changes, sending was 23%, the write and sync 21%, and receiving and waiting 19%.

`bench steady --sites 1` showed no gain in CPU, which was expected to come from fewer wake-ups.

| Commit | Cores, 2M meters | Cores, 500,000 meters | Largest RSS of those, MiB |
|---|---|---|---|
| 1452008a | 1.91, 1.99, 2.04 | 0.94, 1.08, 0.90 | 416, 413, 409 |
| 92df8f7e | 1.95, 1.94, 2.11 | 0.98, 1.09, 1.01 | 366, 384, 371 |
| 5b9fe7d1 | 1.91, 1.96, 1.90 | 1.00, 1.23, 0.93 | 354, 359, 350 |
| 8ac13adc | 1.88, 2.05, 2.00 | 0.97, 1.03, 0.93 | 325, 347, 357 |

At that rate a round runs with cold caches. One profile with 500,000 meters, on a busy machine, had 246 of 910 millicores in the kernel, and each follower took about 150.
After 40 s, more methods of Raft and Netty were still in the profiling tier than were optimized.

## Trade-offs of a round

Three clusters ran `bench steady --sites 1 --meters 500000` at the same time on 8 cores, three times. Cores leave out the compiler.

| Machine | Variant | Cores | Ack p99 ms | |
|---|---|---|---|---|
| A | Clients send 1.5 ms before each half period | 0.61, 0.57, 0.58 | 23, 23, 30 | Chosen |
| A | Only one of two followers gets each round (11c7adaa) | 0.57, 0.51, 0.58 | 46, 24, 49 | Reverted |
| A | Clients send once per round (32a94cdf) | 0.64, 0.59, 0.63 | 49, 36, 47 | Reverted |
| B | The chosen one | 0.65, 0.59, 0.61 | 33, 40, 24 | |
| B | Once per round | 0.67, 0.53, 0.62 | 36, 51, 28 | |
| B | A free-running linger of 4 ms, as before | 0.64, 0.53, 0.60 | 33, 52, 27 | |

## Overload

Above its capacity the cluster fell to half of it, and stayed there. The guesses were elections, transfers and the collector. Counters per 2 s showed other causes.

1. Batches grew to 100,000 events. At 17.5 B each they exceeded the byte limit, and were cut into 98 parts, which cost the owner far more per reading. A long batch is now halved (8297493f).
2. A gateway that resent refused readings kept its client's loop busy, and a third of the load stayed refused for 100 s. Netty runs tasks for up to a second without reading a socket, which is longer
   than the time after which an owner counts as stalled. The counters' own cost may have made that run worse. A loop now returns after 2 ms (d458443b).

One run each on a busy 32-core machine ended at 5.1M readings/s before, and at 11.2M with both fixes and the next change.

A saturated node also applied all of its partitions' backlogs in one callback of up to 370 ms. It now applies one per cycle (abf6c078). `bench capacity --sites 1`, alternating on 8 cores:

| Machine | | M readings/s | M per CPU-second | Ack p99 ms |
|---|---|---|---|---|
| A | Parent | 11.7, 1.5, 2.7 | 4.77, 0.74, 1.34 | 254, 322, 389 |
| A | One per cycle | 15.4, 3.9, 1.9 | 5.54, 1.90, 0.89 | 504, 558, 589 |
| B | Parent | 11.1, 3.8, 12.4 | 4.39, 1.56, 5.13 | 380, 378, 393 |
| B | One per cycle | 10.6, 10.9, 11.7 | 4.15, 4.06, 4.12 | 310, 222, 179 |

That shows no gain, and B suggests a cost. It is kept because such a callback is longer than the election timeout. A lost much CPU time to its host in its last three runs. The runs that ended near 3.8M
failed their first step while leadership was moving. After a failed step the rate can still stay 30% lower for half a minute; a profile then shows held meters on the slow path.

## TLS

The nodes already used BoringSSL. In one profile near 9M readings/s on a busy machine, native code without symbols, presumably BoringSSL, took about 22 ns per reading. That run passed a step of 11.7M/s.

## Mistakes

- The first version never released trimmed entries, so nodes grew with their traffic, and the simulator never reused a block. A test now bounds the memory.
- The spare block was not aligned for the simulator's odd segment sizes. Unit tests use powers of two and passed.
- The new timing exposed an older fault, in seed 273 of `RandomFaultTest`: a returning learner was promoted before the entry that added it was durable, and deleted its log after a power loss.
