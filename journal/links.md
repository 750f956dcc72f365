# The link protocol

Figures marked *simulated* come from the tests in `io.tieline.testkit.link`, which run the production link code on
modelled owners, with 80 ms round trips. The others are from real processes on one shared 32-core machine that was
busy with other work, so compare them only within a row.

## Starting point

Three results from models that preceded the code fixed the outline:

- One cursor in version order never sent the hottest of 10,000 skewed rows at 10 Mbit/s, and never completed a proof.
  Sweeps held the age to 0.4 s. The real sweeps hold it to 0.17 s at 200,000 updates/s (simulated).
- With proofs renewed every 200 ms per hop, a healthy region read stale 43% of the time. Proofs now travel with
  every sweep, and alone at most every 20 ms.
- A frame costs 11 to 40 µs whatever its size, so frames are budgeted and bytes are not.

## What conflation and resume gain

The commit "Experiment with per-update pushes and full resync" has both alternatives behind system properties; the
next one reverts it. Simulated, 10,000 links at 10 Mbit/s:

| 200,000 updates/s | Lag after 5 s | After 10 s | Publisher's queue |
|---|---|---|---|
| Every update is pushed | 1,210 ms | 2,360 ms | grows by 60,000 rows/s |
| Sweeps | 100 ms | 100 ms | at most one entry per link |

| Resync after 6 s | 10% of rows changed | All changed |
|---|---|---|
| Every row is sent again | 402 kB, 900 ms | 411 kB, 900 ms |
| Held versions | 97 kB, 820 ms | 411 kB, 900 ms |

Wrong guess: that resume would shorten the heal. It saves bytes, but the time goes to the dial and to the 161 kB of
subscriptions, which are sent 32 KiB per round trip so that they cannot queue on a narrow path. And at fleet load
every transformer changes within a second, so held versions matter only for quiet rows and for reconnections.

## Memory per link

Delta coding against "what this connection last sent" would store a 128-byte row per link. Immutable shared rows would
allocate one per update. Instead each copy keeps the one row that was last published, and a link only a version. A
subscriber that is in step gets a delta (about 9 bytes in the model), and any other a full row (about 35). A link is
one 56-byte object and two references. `bench slow-subscriber` shows 50 kB per stalled subscriber with 20 links, and a
resume in 347 ms. Of that, 20 kB appeared during the stall; the measurement covers the whole heap, retained log
included, and the cause was not isolated. The simulated test shows that nothing is sent or queued after 2 s.

## Proofs

**A new link gets its proof with its first row.** The design covers only links that were confirmed before the sweep
began, so a first HTTP read would be stale until the next sweep ends. But a row read now is covered by its group's
present proof, and so by every older one. The publisher only has to lower the group's sent or captured proof if the
present one is older. No per-link confirmation state remains.

**The best token wins.** Each token gives a lower bound on the subscriber's clock, which decays only by drift. Keeping
the best instead of the newest makes a retransmitted token harmless, and lets idle clients send two a second.

**That extrapolation breaks when the client sleeps**: its monotonic clock stops, and a buffered proof lands in its
future. Taking the larger of both clocks at each read does not help, because the proof arrives after the sleep. Clients
therefore add every gain of the wall clock to the clock of their tokens.

**A copy retains its old proof** when it joins a group with an older one. Otherwise every failover would read stale
until the new owner's inputs had connected.

## Credit

The window is sized from the delay of credit answers. Delay-based control mistakes other delays for a queue, and did so
twice:

| Version | Found by | Result |
|---|---|---|
| Shrink when an interval's fastest answer is 45 ms late | simulated 1% loss | windows fell to 4 KiB after retransmissions; 0.33% of reads stale, 0.11% with a fixed 32 KiB floor |
| Ignore intervals in which the round trip drops within a burst of answers | `bench steady` at load average 50 | 0.09% simulated. But on real processes scheduling delays of 50 to 150 ms held windows at 4 KiB; lag p99 was 2.9 s in such a run |
| Raise the thresholds by four times the jitter | simulated 1 Mbit/s cap | failed: a growing queue is jitter too, and region lag rose from 100 to 700 ms |
| Allow 120 ms more to answers that arrive together; never shrink a window that is not half used | | kept. With a subscriber that is paused at random: lag 410 to 110 ms (simulated); the capped cases are unchanged |

A bottleneck spaces answers out and a busy processor bunches them, which is the one signal that told the two apart.

## Staleness under loss

The simulated path is owner, relay, region owner, relay, client, with six inputs and 1% loss. The simulator has no fast
retransmit: a loss stalls a connection for 200 ms, and a second loss for 600 ms. The age is 176 ms at best, 315 ms at the
median and 770 ms at p99. Over 3,000 simulated seconds, 0.14% of reads were stale when a silent connection was redialled
after 560 ms, and 0.03% when after 280 ms. (The credit rule also changed between those two runs, but neither version
shrinks such a small flow.) The old connection is kept if it delivers first, so an early dial costs only a handshake.

On real processes (400,000 meters, 80 ms between all sites, the emulator's 1% loss, 50 s) no read was stale, and lag was
124 ms at the median and 515 ms at p99. The emulator delays a lost segment by two round trips, and a region waits for its
slowest input and then crosses again, so two such stalls explain most of that tail.

## Routes

The plan was a redirect: a replica answers "not the owner" with a hint, and the subscriber polls. It needed separate
rules for owners, relays, cut-off relays and holders of pinned views. Now every node forwards and reports its path to the
owner, and a channel without links is a probe. One selector covers all four cases, a path vector excludes loops, and a new
owner announces itself. A killed, paused or powerless owner that is replaced after 400 ms is never seen as stale (simulated).

Relays are not chosen by hashing the partition, which would connect every node to every node of the other sites. The relay
has the same index as the preferred owner. In large sites, routes follow a grid. Simulated with `LinkScaleTest`: one
partition per node, six regions that each link a sixth of them, and every node reading all six.

| Nodes | Routes | Peers, mean / max | Connections, max | Frames/s, mean / max | Lag, max |
|---|---|---|---|---|---|
| 12 | direct | 5 / 5 | 10 | 866 / 1,035 | 50 ms |
| 120 | direct | 10.2 / 32 | 43 | 850 / 1,721 | 70 ms |
| 120 | grid | 8.6 / 14 | 22 | 1,050 / 1,565 | 50 ms |
| 1,000 | direct | 10.9 / 252 | 382 | 910 / 13,905 | 80 ms |
| 1,000 | grid | 11.3 / 36 | 62 | 909 / 1,971 | 80 ms |

The extra hop costs no lag, because a node with fewer peers flushes sooner. A known weakness: the grid follows the order of
node names, so adding a node moves many routes at once. Links move only after the new route works.

Not built: letting a region's owner bypass its site's relay. By count it saves about an eighth of the row transfers, and
adds a connection to every remote owner.

## CPU

At 1M readings/s in random order, nearly every reading changes a transformer, and a row passes through up to three caches.

| Change | Measured with | Before | After |
|---|---|---|---|
| Unread pinned views are swept every 200 ms | `bench steady`, one run each | 59.7 Mbit/s between sites, lag p99 135 ms, 8.7 cores | 34.9 Mbit/s, 118 ms, 8.5 cores |
| Cache misses of 32 rows overlap (`CopyBatch`) | 80,000 random rows through three caches on one thread, three alternating runs | 2,840, 3,250, 2,280 ns per row | 1,100, 970, 1,260 ns |

The second change did not show in the cluster's total (8.5 and 8.7 cores), which is within that machine's noise. Before
both, `perf` put about 0.8 of 8.9 cores in link code. The frames' system calls come on top. The roofline is about 0.2 cores:
2.3M row transfers a second, of nine cache lines each, at 10 ns per overlapped miss. What remains is the size of a copy. Keeping
the encoded delta in place of the base row would cut it to five lines; [Row path](row-path.md) does that.

## 10,000 WebSocket subscribers

Clients have their own frame budget, so they cannot delay links between nodes, and a row's JSON is encoded once per version.
Above the budget, one setting decides: the longest wait for a frame. `bench websocket` at fleet load:

| Longest wait | Frames/s | Server cores | Lag p50 / p99 |
|---|---|---|---|
| 80 ms (kept) | 121,000 | 8.7 | 135 / 194 ms |
| 80 ms, two earlier runs on a busier machine | 119,000; 115,000 | 9.6; 9.1 | 146 / 325; 156 / 289 ms |
| 50 ms | 186,000 | 9.8 | 122 / 220 ms |

The shorter wait gains 13 ms at the median for one more core, and no tail. The second of the earlier runs logged young
collections of up to 169 ms. The subscribers add about 3 cores, or 25 µs per frame, which is the known cost of a message.

## Bugs that the whole-system simulator found

The link tests missed three, which `checker-findings.md` describes: an understated age on a client that changed its route just
after sleeping, a false stale read from a reused group number, and an owner that the map no longer listed.
