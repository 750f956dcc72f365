# Runs on 12, 120 and 1,000 machines

The figures are in [Figures of earlier builds](earlier-figures.md#separate-machines). Every number here is one run on shared virtual
machines, and none is from alternating runs on an idle one.

## Where the lag of 120 one-core machines went

The first runs had a p99 of 388 and 524 ms against a target of 200, with no node above 0.36 cores. The suspects were the hops
of the relay grid, their 20 ms frame wait, the 10 ms rounds, and one slow machine.

A probe subscribed to one actor at every node of its path, and compared when each version arrived.

| Added lag, p50 / p99 ms | One core, old budgets | Two cores, new budgets |
|---|---|---|
| A transformer's last hop, into the region's owner | 22-26 / 84-113 | 3-14 / 25-44 |
| Each hop of a region, towards the subscriber | 0-12 / 32-79 | 0-2 / 8-20 |
| Acknowledgement | 60 / 254 | 19 / 33 |

The second probe overlapped a pause of the load, so its hops are optimistic. The hops themselves were innocent: their medians
are a few ms. The tails came from machines at their CPU limit, where the host takes the core away for tens of ms. A node's
process used 19% of the core, and the tunnel, the kernel and the host about 45%, for 4,700 packets a second. Half of what a
node sent went to its eight subscribers, which got a frame for every change of every region. The generators, with 50
subscribers each, were saturated too.

### Fewer frames

A temporary build changed the budgets while the nodes ran. Generators have one core here, and use only the first compiler tier.

| Frames/s to clients, nodes, owners | Round | Packets/s sent by the median node | Lag p50 / p99 ms |
|---|---|---|---|
| 2,000, 1,500, 1,500 (old) | 10 ms | 2,860 | 437 / 1,458 |
| 300, 1,500, 1,500 | 10 ms | 1,910 | 217 / 1,337 |
| 300, 600, 400 | 20 ms | 1,450 | 174 / 1,295 |
| 150, 400, 400 | 20 ms | 1,240 | 184 / 472 |
| 400, 1,000, 600 | adaptive | 1,840 | 176 / 475 |
| The same, lowered when timers are late (new) | adaptive | 1,620 and 1,790 | 194 / 658 and 187 / 358 |

The last two rows also have [paced rows](links.md) and a cheaper generator. A p99 above 1 s is that of a few saturated
generators. The JIT compiler takes 15% of the core in a node's first minute and 5% after two, which is the difference within
the last row. So the gain of the client budget is clear, and that of the two adaptive rules is not shown: the round period
gave 1,998 against 1,891 ms, with saturated generators in both.

They stayed because no constant suits both kinds of machine: the budgets that one core needs would cost a larger one an estimated
50 ms. The signal separates the machines well. Timers were 0.4 ms late on the median node, and 3 to 5 ms on the busiest.

With two cores the same build has a p99 of 185 and 193 ms. The old budgets were not run there.

A subscriber that was short of CPU lagged by seconds; see [known-55](bugs/known-55-slow-subscriber-queue.md).

## Probes during a cut

The first partition run had the machines at 95% CPU, and redialling was the suspect. With redials throttled, the relays still
had 324 connections and the generators four times their packets: while an owner is unreachable, every client and node probes all
of its routes, and each had the same three relays among them. At 2,500 subscribers per site that would have stopped nodes which
also own partitions. In a large site, all routes are now intermediates. During the cut on 1,000 machines, the 338 servers of one side had a
median of 92 connections and at most 209, and the median one sent 2,150 packets a second, against 1,700 when healthy.

Applying a fault takes up to 0.5 s on 140 machines and 12 s on 1,000. Each machine therefore sends ten UDP packets a second to
another site, and times count from the gaps in those streams.

## Balancing

Loading 20M meters on 120 servers took 41 s. The first readings then arrived site by site, the catalogs changed their maps 49
times, and the run had a p99 of 2.7 s. Other elections in that run were not explained.

| Load estimate | |
|---|---|
| 10 s moving average | Follows every burst |
| 60 s moving average | Too slow for the test that separates two busy partitions in 25 s |
| Minimum of three 6 s windows | A gateway's pause makes its nodes look idle |
| **Median of five 6 s windows** | Ignores both for up to 6 s, and follows a lasting change in 18 s |

An owner also moves at most once in two minutes. Each move used to make every feed ask every partition again; now only a
topology change does, and beyond 64 partitions at 40 a second.

That was not enough. On 1,000 machines the catalogs assigned 674 moves in 14 minutes: 222 around the overload below, and most
others when the whole load started or stopped. None fell in a measured window. `MovePlannerTest` reproduces two causes. A missed status shifted
one partition's windows against the others, so that their medians stepped in different rounds. Every round now adds a sample,
and the next report fills the gap. Gateways that start one after the other also make a real imbalance, which ends by itself.
Balancing now waits while the site's newest window is over 5% from its medians. That misses the end of a ramp, where the last
nodes still look idle, so a node also takes no part while its own load is over 25% from them. A lasting imbalance is still
corrected within 20 s. This was not run again on 1,000 machines.

## 1,000 machines

A generator with 50 subscribers saturates one core, so the split was 680 servers and 320 generators. A region with 10,000
links cost its owner about 0.17 cores, so 63,000 cannot fit one core, and the regions linked substations.

### Look-ups collapsed

All generators started at once. Each server then had 360 peers, sent 1.9 MB/s and was saturated, and after 75 s 61 of
the generators had given up. The cluster recovered within 25 s of stopping them. Started 300 ms apart, all 320 located their
meters in 106 s.

The cause was read from the code, not isolated. A search waits 100 ms for each holder of an index shard, and then sends the ids to
every partition. A slow holder thus turns one request into 57, which slows more holders. Waiting for the call's whole 1 s
timeout was written and dropped: with both holders dead it outlasts the client's 900 ms, and no look-up would succeed. [The fix](catalog.md#gateways-that-start-together)
tells a slow holder from a dead one by its late replies.

Each feed's first question to every partition also leaves a server with 200 idle connections for a minute.

### The runs

- 1.6% of the healthy reads were stale, although no unflagged read lagged by more than 716 ms. The age adds the feed's interval,
  two round trips and a proof interval on each of up to seven hops, and reaches 1 s. Its parts were not measured.
- The busiest machines receive 4,000 to 5,600 packets a second, three times the median. Balancing counts only events.
- One generator lost its packets at the last barrier, and waited for a coordinator that had exited. A stand-in for the coordinator
  released it, and its check passed. A shard now goes on after 30 s of silence.
- `bench` reported 1.01 cores for one node in the partition run, where the machines' own counters gave at most 0.23. A node that
  misses the first request for its metrics is charged its CPU since its start, which would explain it.

## The long run

A planned hour was stopped after five minutes, when it showed [the collector's growth](round-pacing.md#collector).
The second ran 30 minutes with G1, beside builds that kept the load average between 30 and 60. It was correct, and
memory grew by 4%, but its lag (p99 1.8 s, 2% stale reads) measures that machine. No unflagged read lagged by more
than 946 ms.

The third ran the full hour on 8 cores. RSS stayed within 1%, the data directories within 8 MiB, and no read was stale.
