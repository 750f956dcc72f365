# Partial aggregates

**Problem.** At 1M readings/s nearly every reading changed a transformer row, which was copied, sent, relayed, logged and applied again at
its region: about a quarter of the CPU of four sites. A sweep every 30 ms limited that, and added its interval to the lag.

## Design

A view links one partial per remote partition and input type. The link's address lists the members, and their owner sums them outside its log.
[Global regions](global-regions.md#partial-aggregates) has the alternatives. Remote inputs remain in the topology, so the planner did not change.

| For each changed transformer, on its way to a remote region (counted in the code) | Before | After |
|---|---|---|
| Classes, without the transport and the log | 15 | 3 |
| Copies of the row or its delta, without relays | 6 | 0 |
| Periodic timers that it waits for | 2 | 1: the parent's round |

- Members with remote inputs can be cut off one by one. A second partial without members carries their owner's proof, which tells a cut link
  from a cut member. The first view type cannot have inputs, and needs none.
- A missing member makes the partial mixed, not gone as first designed: one lost transformer would have frozen 1,700 others.
- A row has up to 101 values, so link masks became varints of any length. Splitting the fields over two links would have mixed versions.
- **Not built: merging partials on the way.** A region gets one row per partition and round, and relays already put those into one frame.
  No large site was measured.

## Each change's gain

`bench steady`, windows of 12 to 14 s after 50 s, with all 12 nodes and the generator on one machine of 8 cores. The compilers still take 0.2
to 1.4 cores, so tails are noisy. Builds alternate within each group, and every run was correct.

| Change | `lag_p50_ms` | `lag_p99_ms` | Global p50 | Global p99 | Cores | Mbit/s between sites |
|---|---|---|---|---|---|---|
| Rows | 116, 128, 156 | 177, 285, 312 | 86, 99, 125 | 158, 264, 341 | 5.6, 5.3, 6.2 | 42, 42, 43 |
| **Partials** | 103, 96, 105 | 146, 127, 158 | 73, 66, 75 | 127, 99, 140 | 5.1, 4.5, 5.1 | 20, 23, 21 |
| | | | | | | |
| Partials, on a second machine | 100 | 150 | 71 | 135 | 4.9 | 20 |
| Also no 30 ms sweep, and unrelated commits | 97 | 140 | 66 | 112 | 4.5 | 21 |
| Also one array per row, and **fallback rows as differences** | 94 | 121 | 63 | 99 | 4.1 | 12 |
| Also **`region_global` over substations** | 97 | 127 | 60 | 92 | 4.4 | 13 |
| | | | | | | |
| A later build, with one leader per site and a standby | 94, 91, 94 | 127, 159, 123 | 60, 60, 60 | 92, 141, 83 | 3.7, 3.5, 3.2 | 64, 64, 52 |
| **Unread pinned views copied five times a second**; one encoding per fallback page | 92, 90, 89 | 119, 119, 119 | 60, 58, 57 | 81, 80, 80 | 3.0, 2.7, 3.1 | 53, 57, 38 |

The middle group has single runs. `region_global` over substations saves a commit: its lead over `region` grew from 30 to 36 ms. Linking
transformers would save no further one, and would put 40,000 inputs into every site. Traffic rose from 13 Mbit/s with the builds that have a standby.

No gain was measured for these, alone or at all:

| Change | Evidence |
|---|---|
| Four sweeps of inputs in flight; unused frame budget is kept for 10 ms | Reasoned only |
| Definitions of views are encoded once | A profile had 37% of checkpoints in the view table |
| Only changed proof groups are renewed (de7d6f37, reverted) | 2,000 feeds in one site, one run each: p99 411 ms with it and 303 ms without, while the generator took half of the machine. Its own case, many feeds with subscribers on every transformer, was not run |

## Traffic and heals

Traffic between sites had doubled since 0.1.0. The cause was the fallback pages, which also all fell due within half a second, and again
at once after a heal. `heal_bytes` per link: 83 in 0.1.0, 175 with partials alone, and 40 and 49 once pages were differences and kept their phases.
None of those runs had a false stale read, so the earlier 0.18% was neither reproduced nor traced.

Without the sweep, `regionOverTwoLossyCrossingsIsRarelyStale` failed with 16 stale reads against a limit of 14, because three times the frames meet
three times the losses. A connection between sites that stalls twice in 15 s is therefore paced as before.

## Subscribers of every transformer

`bench all-transformers --meters 1000000 --rate 500000 --transformers 40000`. At the default size the 8 cores were saturated.

| Pacing of bulk rows at the owner | Region p50 | Region p99 | Server cores | Rows/s per subscriber |
|---|---|---|---|---|
| None | 197, 166, 200, 224 | 670, 419, 588, 1,360 | 4.9, 4.5, 4.9, 5.0 | 270,000 to 342,000 |
| Always | Not run: in six flow-control tests, it raised an idle node's lag to 160 to 210 ms | | | |
| From 25% of the loop's CPU time | 164, 137, 139 | 416, 577, 344 | 4.5, 4.3, 4.2 | 321,000 to 349,000 |
| **From 20%, or when ticks are late** | 98, 102 | 169, 195 | 3.4, 3.5 | 226,000, 230,000 |

Wrong guess: that CPU time shows a busy loop. On a saturated machine the loop gets little of it. Publishing without hash tables
took the generator, which holds the subscribers, from 1.9 to 1.2 cores in one later run with 196,000 rows/s.

## Other scenarios

Single runs on the same machine as 0.1.0's, in ms. 10,000 WebSockets and the start of the bursts saturate it.

| `lag_p99_ms` | 0.1.0 | Now |
|---|---|---|
| `burst` | 330 | 296 |
| `websocket` | 2,621 | 3,215 |
| `websocket --subscribers 2500` | 294 | 1,236, unexplained; 272 on the second machine |
| `slow-subscriber` | 223 | 638; 237 on the second machine; 164 with a later build |
| Its `resume_ms` | 339 | 358; 663; 1,511 |
| Its kB per subscriber | 33 | 391; 128; 65 |

In `fan-in`, 7,000 and 70,000 links add 0.26 and 0.42 cores, and 2 and 1 ms of p99, to those of 100 links. In 0.1.0, with a longer window, they added
0.27 and 0.72 cores, and 43 and 38 ms.

The memory figure includes the log's buffers, and was negative when read before the stall in two runs, so it does not isolate the subscribers. Java clients
all subscribe at a site's only leader. Sending them to the followers was not tried.

`bench paging --sites 1` had no stale read. Its p99 was 99, 143 and 63 ms, against 45 to 49 ms without paging. Skipping the ranges of ids
outside a page gave 71, 63 and 233 ms, against 75, 48 and 47 ms: a better median, but no certain gain. With four sites, the compilers took 2.7
of the 8 cores when paging began, and the p99 rose from 146 to 612 ms.

## Bugs found on the way

| Bug | Found by | Fix |
|---|---|---|
| Small views are published during a batch. A partial that was copied before the others followed lacked members of its version | Reading, then a directed test | A sweep first completes the publication |
| A view kept the group of a removed feed while publishing was deferred | Seed 73032918 | The same |
| A relay with an older row gave its feed time to a subscriber with a newer one | Seed 67108124 | No proof until the relay has caught up |
| A snapshot published a restored feed's rows before its proof counted | Seed 71001071 | Every publication counts |
