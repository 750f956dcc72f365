# The fixed cost of a round

## Problem

Frames, syncs and wake-ups took about 1.4 of the 3.4 cores of `bench steady`, whose target is 2 ([Row path](row-path.md#what-is-left)).
With TLS it took 4.2 cores, and missed the lag and acknowledgement targets in two of three runs.

## Profile

`perf` on the 12 nodes of b2aac48 for 8 s, after 65 s of load, on an 8-core virtual machine. One run each, in millicores. Sampling
overloaded the machine, so rounds were longer than usual.

| | Plain | TLS |
|---|---|---|
| The loops in the kernel: sending, with the receiver's TCP and its wake-up | 296 | 215 |
| Sleeping in `epoll`; interrupts; receiving | 200; 160; 72 | 142; 230; 82 |
| The log threads; of that, `fdatasync` | 501; 241 | 546; 285 |
| Replication; Netty and the transport | 175; 233 | 134; 254 |
| BoringSSL; Netty's TLS handler | | 143; 68 |
| The optimizing compilers | 216 | 352 |
| The whole process | 4,170 | 4,750 |

Two thirds of the kernel's samples are in the context switch and in releasing the scheduler's locks. No single function in user space is worth
more than 20 millicores. So the bottleneck is the number of wake-ups, and each is needed for latency.

## Attempts

Four clusters ran `bench steady --sites 1 --meters 500000 --warm-up-seconds 55 --seconds 20` at the same time on one 8-core machine, one of them
unchanged, so that all met the same noise. The figures are the change of CPU without the compiler, in three such runs. The unchanged cluster used 0.68 to 0.87 cores.

| Variant | CPU, % | Ack p99 ms; unchanged | |
|---|---|---|---|
| No wake-up for a cancelled timer (66dc59b) | -2.2, -2.0, +0.5 | 36, 49, 34; 39, 63, 36 | Kept: 1,628 sleeps a second instead of 1,750, in one run |
| One follower acknowledges with its own next round (b293171) | -4.5, -0.7, +0.4 | 35, 54, 44; the same | Reverted: a commit then depends on one follower |
| Clients send once per round, 1.5 ms before it (76b1861) | -4.9, -1.6, -3.1 | 121, 45, 45; the same | Reverted: a client whose clock or path is off by more waits a whole round |
| Netty's pooled allocator, no leak detection or access checks | -0.1, +1.7, +2.2 | | No gain |
| Netty with `sun.misc.Unsafe` | +0.3, +0.2, -0.5 | | No gain |
| Less inlining: `InlineSmallCode=1000`, `FreqInlineSize=120`, `MaxInlineLevel=9` | +3.3, +1.6, +1.2 | | The compiler saves 3 to 15 millicores, and the code loses as much |
| `Tier3BackEdgeThreshold=2000`, to compile the threads' outer loops | 0, +14, -1.1 | | No gain |
| Transparent huge pages | -6.0, -6.1, -3.6 | | See below |
| An AOT cache | +0.3, -0.2, +3.4 | | See below |

Not built:

- Syncing on the event loop would save two wake-ups per round, but a slow disk would then stop heartbeats and reads.
- Letting one node in three skip a round's sync saves a quarter of the syncs, about 0.1 cores. Each commit would wait for the slower of two disks.
- Pacing the regions' rows halves the link frames, and adds up to 10 ms to a lag that ranks above CPU.

Together these would save about 0.4 cores, so none reaches the target. Only a longer round does much ([Replication rounds](round-pacing.md)).

## TLS

Microseconds to seal and open one record through two `SslHandler`s in one thread, with warm caches; three samples of 1.5 s:

| | 200 B | 16,000 B |
|---|---|---|
| BoringSSL with AES-128-GCM, which the nodes already negotiate | 2.5-3.2 | 5.1-5.2 |
| The JDK with AES-128-GCM | 4.0-4.3 | 11-13 |
| The JDK with ChaCha20-Poly1305 | 4.5-5.9 | 16-20 |

The cost is per record, and a cycle's frames already share one record of up to 16 KiB. So the cipher, the record size and the copies leave nothing to gain.

`bench steady --warm-up-seconds 60 --seconds 15` at c6df5d3, in rotation on one 8-core machine that ran nothing else:

| | Cores | Lag p99 ms | Ack p99 ms | Largest RSS MiB |
|---|---|---|---|---|
| Plain | 3.59, 3.73, 3.64 | 133, 146, 139 | 25, 32, 28 | 414, 430, 425 |
| TLS | 3.95, 4.08, 3.92 | 134, 141, 138 | 26, 30.5, 27 | 455, 486, 487 |
| Plain, with huge pages | 3.29, 3.63, 3.27 | 136, 149, 136 | 25, 31, 25 | 476, 476, 482 |

TLS adds 0.3 cores and no latency. The earlier misses came from runs that shared a machine, and a slower machine still misses: there TLS took 4.9 and 5.2 cores, with a lag p99
of 174 and 190 ms and an ack p99 of 47 and 56.

## An AOT cache

One node of a 50 s `bench steady` ran with `-XX:AOTMode=record` and ended on SIGTERM. Creating the cache then took 4 s, and gave 53 MB. JDK 25 stores
linked classes and method profiles, but no compiled code.

| | Without | With |
|---|---|---|
| Compiler's millicores per site after 55 s of load | 89, 60, 69 | 51, 49, 50 |
| `restart_ms` in `bench crash --sites 1 --meters 500000`, both at the same time | 2,854, 2,753, 2,722 | 1,987, 1,847, 2,005 |
| Its `write_pause_max_ms` | 302, 332, 408 | 323, 326, 314 |

It shortens a start by 30% and saves some compilation, but the compiled code is no faster. It is not shipped: a cache fits one JDK build and one class path, so each installation
would need its own training run.

## Huge pages

They save 8, 3 and 10% of the CPU in the table above, for 46 to 62 MiB. With TLS the largest node then had 525 and 516 MiB, above the target of 512.
Heap free ratios of 10 and 25% did not win that back: 492 and 524 MiB without TLS, on an overloaded machine. At capacity they gave 1.75M and 1.88M readings per
CPU-second against 1.82M in the run between them, with 300 MiB more; the first of those runs had an ack p99 of 83 s, whose cause was not examined. So they stay off, and `jvm.options` says
when to turn them on.
