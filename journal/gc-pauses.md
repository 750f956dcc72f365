# Pauses of the garbage collector

## Problem

In `bench storm` on 120 virtual servers with 8 GiB each, a node had a heap of about 200 MB, a young collection each second and a marking cycle every 7 s.
In 180 s the nodes had 8,163 pauses of 20 ms or more, and 1,697 over 50 ms. A region depends on dozens of nodes, so one of them was often paused.

The flight recordings showed that a pause takes about 2 ms for each MB that it copies: 9 MB in a young collection and 20 MB in a mixed one.
System time was a quarter of a young pause's CPU time, and nearly half of a mixed one's. The heap grew and shrank, so the collector kept writing to new pages, which a virtual machine faults in slowly.

## Options

One TLS node and the generator shared two cores, in a storm of 30,000 meters for 56 s. Each group ran side by side on a noisy machine, once.

| Option | Pauses | Their sum, ms | Median; longest | Other effect |
|---|---|---|---|---|
| Before | 52 | 2,220 | 30; 139 | 373 MiB |
| `-Xms512m`, 8% of it young | 28 | 1,489 | 45; 114 | |
| Also `MaxTenuringThreshold=0` | 25 | 1,459 | 52; 117 | |
| Also `AlwaysPreTouch` | 25 | 702 | 24; 56 | 729 MiB, and a start that is 2.3 s later |
| Second group: `-Xms768m` | 7 | 894 | 92; 207 | The loop took 0.30 cores |
| Generational ZGC | 18 | 77 | 1; 19 | 0.40 cores, and the cold start never ended |
| Generational Shenandoah | 20 | 45 | 2; 7 | 0.42 cores, and the same. One G1 run of that group failed so too |

A larger heap alone was the first guess, and made each pause longer. It needs its pages beforehand.

On the 120 servers, a quarter of the nodes each ran one variant of a touched heap of 512 MiB. The effects come from a regression on stolen time and traffic, with a standard error of 12%.

| Against a young generation of 28 to 100 MB, by a goal of 20 ms | Time in pauses |
|---|---|
| **A fixed one of 96 MB** | -31%, with pauses of the same length |
| `MaxTenuringThreshold=0` | -30% |
| One collector thread | +31% |

With a young generation of 100 MB, a later run gave `MaxTenuringThreshold=0` only -10%, which is within its noise. It was not measured at capacity, and stays off.

## Decision

`bin/tieline` starts a node with 512 MiB, of which 20% is young, and `HeapPrefaulter` touches the pages in the background once the node listens.
The launcher first asks a JVM for the maximum heap, which takes 0.1 s: a fixed `-Xms` would refuse a smaller `-Xmx`, and overrun a small container.

The next storm had 2,043 pauses of 20 ms or more, and 291 over 50 ms. It had the variants above, and many other changes that allocate less. In `bench steady` a node is paused for 0.07% of the time, typically for 6 ms.

**It costs memory:** a server's mean RSS rose from 516 to 758 MiB. Local clusters keep 128 MiB for each node.

## What remains

The survivors are mostly readings that wait for their segment. Keeping those outside the heap would remove most of the copying. A remark still takes 20 to 70 ms, for unloading compiled code.
