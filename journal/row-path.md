# The path of a changed row

## Problem

`bench steady` with four sites used 4.4 cores against a target of 2. At 1M readings/s about 750,000 transformer rows
changed per second. Each was copied into its owner's cache, encoded, decoded, often relayed, read again, encoded for the
log and applied on three replicas. `perf` on all 12 nodes, in millicores:

| Where | At be12683 |
|---|---|
| Link caches and codecs (`protocol.link`) | 633 |
| Reading owned rows, and logging inputs (`partition.owner`) | 336 |
| Applying logged inputs on three replicas, and encoding them | 273 |
| Carrying rows to parent views | 355 |
| Kernel, Netty, replication and the log threads | about 1,700 |

Nearly all of the first three lines was cache misses: a copy was four objects of nine cache lines.
