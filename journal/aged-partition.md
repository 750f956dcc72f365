# The costs of an old partition

**Problem.** No test had covered more than minutes of history. Testers, who were models, found that [reports](bugs/report-scans-whole-log.md) and [rebooted meters](bugs/rebooted-meters-search-whole-history.md) cost what is stored.
The invariant is that an operation costs what it touches, and ends with its caller.

## The fixture

`AgedPartition` gives a simulated partition 1,200 segments of a week's readings, 399 days of events and 33 days of samples. Events and samples pass through the log with old times. The readings are written as
files and listed, because real seals would be merged. One meter has an unset clock, and every tenth day ends an interruption of 200 days.

`AgedPartitionScenario` has a `main` with 2,000 meters, 38M readings and 4M events, which take 251 MB. It ran on 32 AMD EPYC cores, alternately with 1b2cef7d, three times each. All six nodes share one thread and have their files
in memory, so a time is the CPU time of the whole simulated cluster, and no latency. Each includes one round of readings, and the new standby includes 20 simulated seconds.

| Operation | Read, MB: before | After | Copied, MB | Time, ms: before | After | Longest task, steps |
|---|---|---|---|---|---|---|
| Failover | 0 | 0 | 0 | 72 (62 to 81) | 67 (63 to 77) | 86,000 |
| An empty node returns | 0 | 0 | 251 | 2,105 (2,019 to 2,975) | 2,311 (2,233 to 2,388) | 147,000 |
| A new standby, on two nodes | 0 | 0 | 502 | 5,648 (4,961 to 6,511) | 4,712 (4,550 to 4,966) | 209,000; [before](bugs/copies-of-an-old-partition.md), 1,832,000 |
| 50 meters move to another site | 19.3 | 19.3 | 3.8 | 1,552 (1,187 to 1,873) | 1,392 (1,371 to 1,555) | 219,000 |
| 1,000 meters reboot, five readings each | 281 | 2.4 | 0 | 7,124 (5,548 to 7,317) | 246 (233 to 306) | 40,000 |
| A day of one view | 0.14 | 0.14 | 0 | 37 (33 to 44) | 38 (35 to 40) | 68,000 |
| A report of a month, 11 months ago | 237 | 22 | 0 | 548 (493 to 564) | 140 (133 to 145) | 34,000 |
| A report of all time | 261 | 239 | 0 | 560 (528 to 717) | 434 (430 to 477) | 34,000 |

The steps are method calls and loop iterations in one task of an event loop, from `AgedPartitionWorkTest`, which has 200 meters and the same 1,200 segments. They are linear in the segments, at up to about 180 each.

A move reads the index and a page or two of each segment. A production segment of 25M rows has an index of 400 kB, which would be most of the cost.

## Reports

| Option | Result |
|---|---|
| The earliest start of a period in each descriptor | Reasoned: a segment has a million events, and one long outage in it defeats the bound. Four ranges do little better |
| Bounds per page, built in memory by the first scan | Reasoned: it covers old files, but each failover, restart and merge costs a scan of the log |
| Totals per segment | Reasoned: they depend on the view, on later moves and on `sustained_after_ms` |
| **Bounds of each 1,024 events, as rows in the segment's last series** | Merges, repairs and backups need no change. A long outage costs one page |

A message that cancels a scan can be lost, and a long scan must pin its files. The owner instead keeps no state: each reply has the position to continue from, and the first round fixes the last event.

We expected a large gain from decoding only the 10 columns that a report needs. A report of all time became only 1.3 times as fast, at 9M events/s, so a node with about a billion events reaches the timeout.

The first version ran eight steps per job without a look at the deadline. With steps of 275 ms each round outlasted its timeout, and the report never ended. A timer now ends the job.

## Look-ups

| Option | Result |
|---|---|
| Skip a block by its own bounds | Reasoned: still a page per segment, so 300,000 reads for 1,000 meters. It is used for the sequences of the 24 newest segments |
| The series with old timestamps, in each file or descriptor | Reasoned: 1,200 reads per look-up, or megabytes in each checkpoint |
| One bit per source, like `FastClocks` | Reasoned: the first reading after the reboot sets it, and it stays for ever |
| **A bit set of sources for each of up to 32 periods** | Periods only merge, so a wrong choice costs time and never a duplicate |

## Leads of the testers

| Lead | State |
|---|---|
| An empty node fetches all events and samples first | [Fixed](bugs/copies-of-an-old-partition.md). A standby still downloads them before older readings |
| A timeout discards a partial file | [Fixed](bugs/copies-of-an-old-partition.md) |
| A snapshot repeats | [Fixed](bugs/snapshot-repeats-after-slow-transfer.md) |
| A pause of the new voter ends a drain | [Fixed earlier](bugs/drain-ends-during-paused-copy.md) |
| Samples time out beside reports, or for a month | Reports have their own queue, and a job reads 16 segments. A month on a cold disk is untried |
| The move of a meter with a week of history | Measured above; no fault |
| A standby cannot repeat a merge of imported segments, so a split of an old partition raises its lag | Untried |
| Deleted ranges never expire: they close gaps after 16 generations, and can fill a small `max_history_bytes` | Untried |
| Over 4,096 archived topology records; a real slow disk; many slow WebSocket subscribers | Untried here |
