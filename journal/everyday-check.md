# Checking the promises under everyday faults

Written by someone who wrote none of the product, from [the guarantees](../docs/guarantees.md) and the user documentation.

## Problem

Both checkers passed 0.1.0, in which one slow node, two dead neighbours or one cut pair of sites kept regions stale. Either they lacked
the fault, or they exempted its whole duration. The verifier also looked only at the first fresh read after a node's fault.

## What is demanded

P1 to P7 hold under every fault. These faults add a deadline.

| Fault | Simulator | `verify cluster` |
|---|---|---|
| One node delayed, lossy or capped | After 3 s, no copy on another host is stale for over 0.5 s | The same, at Java clients |
| Two nodes, a rack, or a restart beside a dead node; five voters | After 3 s, no stale copy | Fresh within 3 s, then not stale for 0.5 s |
| A power loss with one node absent; five voters | The others are ready within 10 s | Copies are fresh 10 s after that |
| One pair of sites cut, in one or both directions | After 2 s, no stale copy, except at clients that read from the owners | Fresh within 2 s, then not stale for 0.5 s |

The verifier's HTTP feeds keep posting to faulty nodes, so after the failover it counts only staleness that is not a feed's. The caps
are scaled to the load: 0.1 Mbit/s there, and 30 kbit/s per path in the simulator. The tighter targets at 1M readings/s are
those of `bench faults`.

## Runs before the last fixes

Each ran once. Simulation seeds replay only on their commit.

| Commit | Run | Violations |
|---|---|---|
| ff10a449, in progress | 1,200 history seeds; 200 with only slow nodes; 200 with only the faults of five voters | 2; 21; 0. All were links that stayed on a lossy or capped relay. The 0.5 s were not allowed yet |
| The same | Cluster, seed 31, 200 s, 3 sites of 5, the new node faults | 0 |
| ff10a449 | 10,000 history seeds | 1: a just-elected owner imported a meter, and its feed age was understated (9105558) |
| ff10a449 | Cluster, seed 32, 480 s, TLS | 2 `SLOW_FAILOVER`, on a capped relay |
| 7442d7a5 | Cluster, seed 33, 540 s, 3 sites of 5 | 16 `SLOW_FAILOVER`, on a capped relay |
| 7442d7a5 | 100 seeds with only cut pairs | 0 |
| 5b808ea6 | Cluster, seed 34, 420 s, TLS; cut pairs, topology changes, kills, pauses | 0 |
| 5b808ea6 | 6,000 seeds from 9200000 | 4: a delayed reading was fresh after a clock step forward (9200766); a frozen hold (9205598); a meter held too long (9203712); a false alarm (9204664) |
| 8099d9f8 | Cluster, seed 35, 240 s, TLS, slow nodes only, after routes began to leave slow relays | 0 |
| 8099d9f8 | 6,000 seeds from 9300000, 4,000 from 9310000 | 5: two frozen holds (9301587, 9313975); a feed age 78 ms too low after a change on both sides of a cut (9305157); a meter held too long (9302185); a false alarm (9310063) |
| a4dd9671 | Cluster, seed 36, 60 s, TLS, with global views | 8 `SLOW_REPLY` of up to 1.7 s, at one node in its first 0.4 s of readiness after a rollback |

All 30 planted bugs of the simulator and 18 of the cluster's 19 were caught at f8d43644. The other replaced a branch that the verifier's readings
no longer reach; moved to `SequenceOutcome`, it is caught. At 8099d9f8 `fresh_in_topology_change` was missed, because owners now withhold a mixed row
for longer than a small move takes. That bug now publishes those rows too, and is caught.

## Final runs

On 36f79052, once each. The target of no violation is missed.

**Seeds 50000000 to 50050009, both workloads: 17 violations.** None lost an acknowledged reading, gave a version two values or produced a false or
missing command. The causes are read from the traces; none was confirmed by a fix.

| Seeds | Violation | Trace |
|---|---|---|
| 50000372, 50003434, 50016969, 50017296, 50033657, 50039920, 50045430 | A feed age 27 to 302 ms too low, when first read | Each has a topology change, and 50039920 nothing else. In the six traced, the missing reading is the meter's first without a prompt answer. The cause is unknown; reverting b8044dd1 does not help |
| 50023796 | `HIDDEN_READING` | After a counter reset, on a clock 17 s ahead, a reading without a sequence arrived 6 s late and replaced a newer one |
| 50002928, 50027848 | One silent meter too few | A reading 18 s late, 30 ms after its predecessor, looks like a stopped clock. One 7.1 s late followed a step forward of 1.7 s |
| 50031349 | A first attempt got `expired` | Backfill 21 readings late, 4 ms before a saved timestamp |
| 50008025, 50014025, 50017641, 50026821 | Stale 3 s after a fault's start | One node capped at 30 kbit/s per path |
| 50026804 | No copy of a meter | A restarted client behind a cut pair. Its look-ups take no detour |
| 50009264 | Three unreachable meters too many | A rollback to before two gateways exchanged meters. The oracle may be wrong |

**Cluster, seed 5002, 600 s, TLS, 3 sites of 5 on 8 cores: 126 `SLOW_HEAL` and 13 `FALSE_STALE`** in 9.6M operations under 63 faults. The only site rollback
healed late, and nothing else. Its five nodes took 16 s to be ready, and views stayed degraded with silent meters for up to 14.5 s more. That fits the wait for a steady
offset after a backlog, but was not traced. The longest failover took 1,962 ms.

**Cluster, seed 5001, 900 s, TLS, 4 sites of 3: 13 `SLOW_FAILOVER`** in 20.6M operations under 128 faults. Those examined are one stale spell of over 0.5 s at one
Java client, 5.4 s into a cap of 0.1 Mbit/s on a node of its site. The longest failover took 1,651 ms, the longest heal 4,260 ms, and the latest stale flag 1,815 ms.

| Promise | Simulator | Real processes |
|---|---|---|
| P1, P2, P3 | Held | Held |
| P4 | 7 feed ages, 3 wrong counts, 5 stale or missing copies | Stale behind a capped node; degraded after the rollback |
| P5 | Held | One heal of 14.5 s |
| P6, P7 | Held | Held |
| Event identity | 1 hidden reading, 1 refused | Held |

## Three holds that rested on frozen values

Each was found by printing the samples and the scan that confirmed the hold, and tested by a one-line change on the seed's own commit.

| Seed | Cause |
|---|---|
| 9205598 | The credit for a feed that was lost and restored also went to samples from before its loss. A silent spike of 100 kW was therefore not subtracted |
| 9313975 | A last gasp that arrived as backfill counted as confirmed by its feed, and with it the frozen value that it replaced |
| 9301587 | A rollback during a pause erased a frozen spike. No scan found it, and the samples before the pause kept it |

## Errors of the checkers

| Alarm | Why it was false | What is still demanded |
|---|---|---|
| A stale copy without `feed_age_ms` lacked a feed's reading | A new feed was unconfirmed, so the copy claimed nothing | `age_ms` covers the feeds if that version had a feed age before |
| 26 resends got `expired` in a run of 15 minutes | By inference, their meter had had five resets; no history was saved | Only an acknowledged reading over four generations old may expire |
| A view counted a reading that got `sequence_conflict` | An earlier attempt was saved, and its reply lost | It may count only while an attempt has no result |
| A command seemed to precede the readings that justify it | Beside one slow clock, the median was low by a frame's delay | The decision is within 1 s of its time there, and 0.1 s elsewhere |
| A meter was silent after an interruption of over 6 s | The history workload's clock advances 1 ms per reading, which looks like a backlog | It is live 11 s later |
| A delayed reading conflicted | The documented delay that equals a clock's lead arose in retries | That delay, within 7 s, at the first or the rejected attempt |
| A view was degraded after a forced transfer | The simulator had chosen a slow node, which transferred again | 2 s, as for any two transfers |
| `light_loss_stale_fraction` was 0.029 | It counted the scenarios' stopped gateways | The same history gives 0.0003 |

One of these corrections caused a new false alarm on its own seed: a reading that may now be saved did not restart the oracle's settling time.
