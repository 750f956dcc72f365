# An independent check of the promises

The simulator's checker was written with knowledge of the implementation, and the simulator has no TLS, no JIT and no
kernel. `verify cluster` was designed from the design page and the user documents alone. Transport code was read only
afterwards, to fix what it found.

## What is promised

| Source | Promise | Check |
|---|---|---|
| P1, HTTP API, Java client | A reading that is saved, a duplicate, or absent from `errors` survives a crash, a power loss and one empty, old or corrupt disk | `MISSING_READING`, `NO_RECOVERY` |
| P2 | One version has one value, at every node and through every interface | `TWO_VALUES` |
| P2 | A side without ownership refuses with `retry` | `ACKNOWLEDGED_ACROSS_CUT` |
| HTTP API | The reply comes within 1.5 s; 200 only if all is saved; 503 has `Retry-After` | `SLOW_REPLY`, `WRONG_REPLY` |
| P3, link format | Versions increase on a link, across reconnection and with `min_version`; content never goes back | `VERSION_REGRESSION` |
| P3 | Only committed state is visible | `TWO_VALUES`, `VERSION_REGRESSION` |
| P4, links | A copy includes every event acknowledged more than its age ago, for slow readers too | `MISSING_READING` |
| P4 | A cut is flagged within 2 s, transitively and one way | `UNFLAGGED_CUT` |
| P4, interfaces | Stale means older than 1 s or without a proof; degraded means over 10% silent | `WRONG_STATUS` |
| P4 | A connected view lags under 1 s at p99 | `FALSE_STALE`, since the ages are checked |
| Feeds | A gateway that is cut off or behind makes its views stale; backfill counts once and replaces no newer value | `UNFLAGGED_CUT`, both bounds |
| P5 | Copies match within 10 s of a heal; nothing counts twice; resending is always safe | `SLOW_HEAL`, `EXTRA_READING` |
| P6 | Each side of a split keeps saving its meters, and its own views stay live | `SLOW_WRITE`, `FALSE_STALE` |
| HTTP API | 404 and `unknown_meter` only when every site has confirmed them | `WRONG_REPLY` |
| Rules | No command on a view that is not fresh; a stable id per decision | `STALE_COMMAND`, `DUPLICATE_COMMAND` |
| Operations, topology | The cluster serves during a drain, a split and a move; no fresh view counts a moved meter twice or not at all | all, with no allowance |
| Operations | A node rejoins from any directory; a site resumes from its own disks | `NO_RECOVERY` |
| P2, operations, rules | Clock steps; full disks; forced recovery; holds above 0; the audit log; `explain` | not checked here |

A second listing, again from the documents first, found promises that no real-process check covered:

| Promise | What passed before | Check or fault |
|---|---|---|
| "One node is down: its partitions fail over" | A fault of one node exempted its whole site until 10 s after the restart, so a cluster without failover passed | `SLOW_FAILOVER` |
| P4: a view that is cut off has "its last version and age" | A 503 counted as flagged | `LOST_COPY` |
| Rules send their commands | A run without a single command passed | `MISSING_COMMAND` |
| P2, P3 and the stale flag hold during a topology change | Flagged reads were dropped | `WRONG_STATUS`, `TWO_VALUES`, `VERSION_REGRESSION` |
| Nodes are added, removed and restarted without downtime | Only drains ran | `replace_node`, `rolling_restart` |
| Nodes finish a change by themselves, and P6 holds meanwhile | Changes never met a fault | `kill_during_move`, `cut_during_move`, `move_during_cut` |

A third listing preceded changes to the batch format, the apply path and the look-ups. The workload had been too regular for
those: generation 0, small sequences, one voltage, only valid readings and only CSV. Eight meters' rows were ever read.

| Promise | What passed before | Check |
|---|---|---|
| A meter's row is its highest-sequence reading | A column that loses its high bits; a reading applied to another meter of the same view | `WRONG_ROW` and both bounds, on every meter |
| A raised generation starts the sequence anew; absent fields; last gasps | None was sent | Irregular meters, under all checks |
| One bad row never blocks the others, and each result has its own index | Results in another order, since owners sort batches | `WRONG_REPLY`, with conflicts, invalid fields and unknown meters |
| JSON, JSON Lines and CSV are equivalent | Only CSV was sent | All checks |
| Pages list every view once, in id order, or fail with 503 | No page was read | `WRONG_PAGE` |
| A meter is silent after 6 s, which is how an outage shows | Meters that never turn silent | `UNFLAGGED_SILENCE` |

## The oracle

| Option | Verdict |
|---|---|
| Read meters only, whose rows name their sequence | Exact, but blind to links between views |
| Bound each view's totals by what was acknowledged and what was sent | Covers every meter, but a late site hides behind three early ones |
| Bounds, plus one marker meter per site as a 9-bit digit of `energy_wh` | Chosen. `findsLateSiteThatTheSumsHide` fails with the bounds alone |

All clients share one process, so the age check needs no clock error. The cost is that no client is ever cut off.

## Can it fail?

`VerdictTest` doctors an ideal history once for each check. Five of the simulator's planted bugs were also run on real
processes, for 100 s each with seed 7 and the fault kinds that should expose them.

| Planted bug | Faults | Violations, without the speed checks |
|---|---|---|
| No deduplication | kill, split | 993,793 `EXTRA_READING` |
| Age from arrival time | delay, cap | 96,486 `MISSING_READING`, 1 `STALE_COMMAND` |
| A proof before its rows | cap, split | 779 `MISSING_READING` |
| No join barrier | old disk with a lagging peer | 9,309 `MISSING_READING`, 1,680 `TWO_VALUES`, 94 `VERSION_REGRESSION` |
| Publishing before commit | isolated node | 267,809 `MISSING_READING`, 1,150 `TWO_VALUES`, 11 `ACKNOWLEDGED_ACROSS_CUT` |

Acknowledging before fsync needs a power loss, because a killed process keeps its page cache. The planted version syncs
each batch before the next write. It ran on separate machines whose sites lost power; those faults were not declared, so
only the checks that are independent of speed count.

| Build | Machines | Site power losses | Result |
|---|---|---|---|
| Planted, before c1a3482 | 16 | 2, as the load ended | 1 `VERSION_REGRESSION`: a region lost 92 readings |
| Planted, b513346 | 3 | 4 | 1 `VERSION_REGRESSION`: a region lost 19 readings |
| b513346 | The same 3 | 8 | None |

The margin is small. The bug loses at most one batch, and in both runs it showed as published state that went back, not as
a missing acknowledged reading. The simulator remains the sharper check for it.

`.ci/check-planted-bugs --cluster` has one bug for each later check. Each run took 50 s on two sites of three nodes, and
only the expected check failed.

| Planted bug | Faults | Violations |
|---|---|---|
| Followers suspect a silent leader 20 times later | pause | 3,514 `SLOW_FAILOVER` |
| A node answers 503 once its copy is 2 s old | split | 672 `LOST_COPY` |
| Commands are never sent | move | 28 `MISSING_COMMAND` |
| A copy with a mixed topology reads fresh | move | 839 `WRONG_STATUS` |
| A row keeps 32 bits of its sequence | split | 528 `WRONG_ROW` |
| A cursor skips one id | split | 37 `WRONG_PAGE` |
| A sequence conflict is answered as a duplicate | split | 216 `WRONG_REPLY` |
| Meters turn silent after 12 s | split | 1,525 `UNFLAGGED_SILENCE` |

## Runs

"Local" is 12 or 16 nodes, the emulator and all clients on one 8-core virtual machine, which is too few: every restart
brings a JIT compiler. No run below lost or doubled a reading, forked a value, showed a wrong value as fresh or missed a cut.

| Commit | Where | Seeds | Faults | Result |
|---|---|---|---|---|
| 859bfc7 | local, 15 x 270 s | 117-130, 132 | 652 | Flag at most 994 ms. Every run had speed violations: late replies in 14, and four of the seven with TLS stalled for 13% to 97% of the healthy time. The result of seed 131 was not collected |
| 859bfc7 | 16 machines, TLS, 560 s | 200 | 11 | 49.8M operations, flag 772 ms, heal 2.3 s after a partition of 225 s. A site took up to 39 s, and the whole cluster 65 s, to be fresh after a power loss, counted from estimated ready times. With 1% loss copies were stale 0.23% of the time, against a target of 0.1% |
| before 50f18bb | local, 11 x 200 s | as above | | Without TLS, 3 runs had 5 speed violations. With TLS the nodes crashed; see below |
| before 50f18bb | 16 machines, TLS, 375 s | 201 | 7 | 33.9M operations, flag 835 ms, heal 1.5 s after 200 s. 23 late replies, and 10 `SLOW_HEAL` that were the reader's own fault |
| 1b8e7db | local, TLS, 16 x 100 s | 317-332 | 235 | Flag at most 985 ms. 3 runs clean, 11 with late replies or short stalls, one overloaded (16 nodes, 40,000 meters), one lost a port. With 1% loss, 13 runs were stale under 0.1% of the time |
| 0d4b648 | a shared machine at load 80, TLS, 80 s | 401 | 9 | With moves and splits: 1 `VERSION_REGRESSION` (below), and 1,597 speed violations |
| 0d4b648 | local, TLS, 12 x 120 s | 644-655 | 223 | Flag at most 991 ms. Seeds 645 and 653 had 16 violations on stale partial sums (below). Every run had speed violations |
| 259a3bd | a shared machine at load 25, TLS, 64 s and 102 s | 401, 402 | 24 | 3.2M operations and no violation. Flag 978 ms, replies 1,303 ms, commands p99 134 and 206 ms, stale under 0.03% with 1% loss |
| 570ce2a | local, TLS, 12 runs, 1514 s in all | 744-755 | 159 | 32.4M operations, flag at most 984 ms; the partial sums did not recur. Only speed checks failed, in 10 runs. Two of the three with 16 nodes were not fresh for 18% and 45% of the healthy time |

From here on the checks include those of the second listing. "16 machines" are two-core virtual machines with TLS, 80,000
readings a second, and 1% real packet loss between sites for the whole run. That loss is not declared as a fault, so it
exempts nothing.

| Commit | Where | Seed | Faults | Operations | Result |
|---|---|---|---|---|---|
| c1a3482 | 16 machines, 520 s | 902 | 15 | 48.6M | No violation. Flag 808 ms, failover 1.4 s, heal 2.0 s. Stale 0.14% of the first 68 s, three quarters of it in the first 20 s, and 0.12% of all healthy time. The verifier's own collections took 150 ms on average |
| before fed10a0 | 8 nodes on 8 cores, 215 s | 903 | 26 | 8.1M | 4,701 `SLOW_WRITE`, 43 `FALSE_STALE`, 8 `SLOW_REPLY`. The earliest of each, and all late replies, fell in two periods when the same machine was reading a 450 MB history |
| fed10a0 | 16 machines, 170 s | 904 | 0 | 16.1M | 98 `FALSE_STALE`, from two stalls of the verifier ([below](#faults-of-the-checker)); never stale outside them |
| fed10a0, verifier on G1 | 16 machines, 125 s | 905 | 0 | 12.0M | No violation, and no stale read |
| c59f56d | 16 nodes on 8 shared cores, 365 s | 910 | 53 | 15.5M | 137 `FALSE_STALE`; the earliest were views of HTTP feeds while a move took 5 s, at a load average of 60. Moving meters did delay the feed's tokens (fixed in b51979e), although 4,500 seeds without the simulator's allowance had not shown it. 2 `SLOW_REPLY` of up to 1,558 ms while a site restarted |
| 943fe72 | 6 nodes on 8 shared cores, 62 s | 911 | 10 | 2.3M | Only moves and splits between sites. No violation |
| 943fe72 | 16 nodes on 8 shared cores, 424 s | 912 | 68 | 18.5M | No violation. Flag 965 ms, failover 2.2 s, heal 3.6 s |
| 7f84345 | 16 nodes on 8 shared cores, 551 s | 913 | 89 | 32.4M | No violation. Flag 976 ms, failover 1.8 s, heal 4.7 s |

### Runs at the first freeze

The code was frozen at b513346, and each later commit in the table fixes something that these runs found. No run was repeated on its commit.

| Commit | Where | Seeds | Faults | Operations | Result |
|---|---|---|---|---|---|
| b513346 | Simulator | 100,000 from 900000000 | 1.28M | 1,023M | **1 failure** (900007526): a view of an HTTP feed was 1,016 ms old without a fault |
| b513346 | 16 machines, 1,000 s | 2000 | 23 | 92.7M | No violation. Flag 1.03 s, failover 1.0 s, heal 3.3 s. Never stale in the first 142 s, and 0.011% of all healthy time |
| b513346 | 16 TLS nodes on 24 cores, 1,855 s | 2001 | 328 | 172.2M | **1 `NO_RECOVERY`** at 1,811 s, from `cluster status` (below). Flag 990 ms, failover 2.9 s, heal 3.9 s, replies 1,238 ms |
| 2452350 | Simulator | 100,000 from 910000000 | 1.28M | 1,028M | **1 failure** (910013395): a silent meter was flagged late after a leadership transfer. Fixed in 9e16f09 |
| 2452350 | 16 machines, 930 s | 2100 | 23 | 86.0M | No violation. Flag 1.11 s, failover 1.1 s, heal 3.2 s. Never stale in the first 49 s, and 0.011% of all healthy time |
| 2452350 | 16 TLS nodes on 24 cores, 641 s | 2101 | 130 | 60.2M | No violation. Flag 992 ms, failover 1.4 s, heal 3.9 s |
| 9e16f09 | Simulator | 100,800 from 920000000 | 1.29M | 1,031M | **1 failure** (920059763), of the simulator: its HTTP gateway chose a dead node four times in a row, so its views were rightly stale. Since 759b2b6 it prefers ready nodes; no check changed |
| 7488d1d | 16 TLS nodes on 8 cores, 10 runs of about 240 s | 2253, 2254, 2256-2263 | 476 | 68.2M | No violation. Flag 992 ms, failover 2.1 s, heal 4.1 s, replies 1,350 ms |
| 759b2b6 | Simulator | 100,537 from 930000000 | over 0.84M | over 672M | No failure |

In the last run, nine of fourteen processes were stopped early because their machine time had ended. Their 34,837 seeds are
counted from the last progress line of each log, which prints a failure at once; their faults and operations are not counted.
Each of the three earlier simulator runs had one failure, each with another cause, so a clean run does not show that none is
left. The cause of seed 900007526 was made rarer, not removed. No clean run of 30 minutes in one piece was made on the last commit.

Both runs on 16 machines had this schedule, with new grids and moves:

| Part | Faults |
|---|---|
| First 8 minutes | Power loss of a node; a pause; a move; an isolated node; power loss of a site; a split; a node drained, removed, emptied and added; a site's rolling restart; a one-way cut; an empty disk; a move with a power loss; an isolated site |
| Two sites against two, 240 s | A power loss; a move of a quarter of all meters, by an operator who is cut off too; a pause |
| 20 s after that heal | Power loss of two sites at once |

The machines apply a partition about 0.1 s apart. A UDP probe between the sites dated the first dropped packet, and the flag
times above count from there, as upper bounds; `stale_flag_max_ms`, which counts from the last, was 775 and 851 ms.

### Runs during the last speed work

From c2bee30 on the checks include those of the third listing. "Local" is 16 TLS nodes with 8,000 meters on an otherwise idle
8-core virtual machine, with every fault kind.

| Commit | Where | Seeds | Faults | Operations | Result |
|---|---|---|---|---|---|
| b2aac48 | Local, 1,801 s | 3001 | 331 | 48.4M | No violation |
| 544b953 with the new checks | Local, 12 nodes, 241 s | 3002 | 40 | 6.7M | **1 `SLOW_REPLY`** of 1,537 ms, from a node that had just started. 65a24fc warms the HTTP server up first |
| c2bee30 | Local, 1,512 s | 3003 | 254 | 41.0M | No violation |
| c2bee30 | Local | 3004 | | | Stopped after 190 s without a verdict, because it had been started on an outdated build |
| c2bee30 | 16 machines, 450 s | 3100 | 15 | 41.8M | **1 `WRONG_PAGE`** ([below](#findings)), and 1.19M speed violations: the schedule had put the verifier on one side of a 70 s split. The earliest of each speed check fell in that split. No other check failed for those cut-off clients |
| a267ba3 | 6 nodes without TLS, 60 s | 3006 | 21 | 0.5M | Only moves and splits; no violation, so it does not reproduce the wrong page |
| 96eb570 | Local, 905 s | 3005 | 202 | 24.7M | No violation |
| 3060bf6 | Local, 906 s | 3007 | 152 | 25.0M | No violation |
| f56f8d8 | Local, 907 s | 3008 | 151 | 24.9M | No violation |
| 11e50b9 | Local, 616 s | 3009 | 93 | 17.1M | No violation |
| c2bee30, 96eb570 | Simulator | 300 from 940000000, 4,000 from 940001000 | | | No failure |
| a94f4a6 | Simulator | 40,000 from 941000000, 10,000 from 941100000 | | | **1 failure** (941006937), [of the oracle](#faults-of-the-checker) |
| f56f8d8 | Simulator | 30,000 from 942000000 | | | No failure |
| 11e50b9 | Simulator | 48,000 from 943000000 | | | No failure |

The last two rows missed a wrong answer that both commits had: a region counted a moved meter twice for 50 ms. Another run found
it (seed 29510697), and b34bbe8 fixes it. Faults that rare can be left after 100,000 clean seeds.

### The final runs

All three ran at the same time on 1baa938, once each, with new seeds.

| Where | Seeds | Faults | Operations | Result |
|---|---|---|---|---|
| Simulator | 160,000 from 950000000 | 2.05M | 1,643M | No failure. The slowest recovery took 6.5 s |
| Local, 1,807 s in one piece | 4001 | 352 | 49.6M | No violation. Flag 990 ms, failover 2.1 s, heal 3.7 s, replies 1,412 ms |
| 16 machines, 1,020 s | 4100 | 23 | 94.4M | No violation. Flag 1.08 s from the first dropped packet (693 ms from the last), failover 970 ms, heal 3.7 s, replies 1,453 ms |

The 16 machines had the [schedule of the first freeze](#runs-at-the-first-freeze). The slowest replies are within 90 ms of their
limit. The simulator caught all nine of its planted bugs on this commit; those for real processes compile, but were not run again.

The two runs on real processes are of commit 1baa938, with TLS, 16 nodes in four sites, round trips of 30 to 80 ms, armed rules, node changes and
topology changes.

| | 16 two-core virtual machines | One virtual machine, 8 cores |
|---|---|---|
| Duration | 1,020 s | 1,807 s |
| Readings a second | 80,000 | 16,000 |
| Faults | 23, with real power loss and a partition of 240 s | 352 |
| Operations | 94 million | 50 million |
| Violations | 0 | 0 |
| Longest time to flag a cut | 1.08 s | 0.99 s |
| Longest failover; heal | 1.0 s; 3.7 s | 2.1 s; 3.7 s |
| Slowest reply to a POST | 1.45 s | 1.41 s |
| From a reading to its command, p99 | 111 ms | 156 ms |
| Not fresh where no fault had an effect | 0.010% | 0.004% |

The 16 machines had 1% real packet loss between sites throughout, so their 0.010% includes it. It also includes the
views that topology changes made stale. The other run is
`verify cluster --tls --nodes-per-site 4 --meters 8000 --seconds 1800 --seed 4001`.

## Review of the tests

Each change to an existing test or check from b2aac48 to 1baa938 was read by someone who had not written it, and so were the
changes to the engine, the log, the links, the look-ups and the transport. No test became looser. The verifier's
own extension (c2bee30, 3060bf6) got its second reader after the final runs; it adds checks and inputs, and loosens no limit.

| Change | Verdict |
|---|---|
| `NettyLoopTest` sends 32 KiB of its large frame | As strict, and it now proves the reservation. A merge had left a wrong constant and comment, and no test counted short frames; 559ad5a corrects both |
| The simulator's feed check uses a reading's arrival at the gateway | Stricter |
| The simulator's oracle counts from each site's own topology version | As strict: a row must still match one whole topology |
| `LinkBudgetTest` expects 300 to 700 frames for stalled subscribers, not over 1,000 | It follows their new budget, and now has both bounds |
| `bench slow-subscriber` waits 5 s after each forced collection | The control gets stricter. The early memory figure is now from before the stall, so figures of the two methods differ |
| `bench http` times a GET on the reader's own thread | It lowers `get_p99_ms` by about 1.7 ms, which is no gain of the product |
| The log writer's new commit buffer | It had broken the planted bug "acknowledgement before fsync"; repaired, 11 of 200 seeds catch that |

## Findings

**A page of meters skipped those that were moving** (seed 3100). During `cluster split`, a page with status 200 lacked M1445 and
M1446. Any replica could answer for a list, so an id could have left its old partition and be missing from the new one. The bug
was older than the check that found it. Since 747c802 only proven owners at one topology version answer, and a page gets 503 otherwise.

**`cluster status` judged a cut site by an old map** (seed 2001). While site c was isolated, its catalog moved a replica. The
command took c's map from a node of site a, compared c's nodes with it, and reported "not healthy" until the heal. The
documented loop for a rolling restart would have waited for as long. No client saw anything wrong. It needed a rolling
restart, a partition and a balancing move together, which first happened after 30 minutes. Since 7488d1d the command asks again
with the site's own map. A drain during a partition reproduces it on 2452350, and no longer on 7488d1d.

**A TLS redial storm that never ended.** The protocols abandon a slow attempt and dial again several times a second, as P5
needs. With TLS each attempt cost the target a handshake on its event loop, which made the next attempt slow too. Four
restarted two-core nodes each logged up to 130 abandoned handshakes a second and were not ready after 20 s, and a local
cluster of 16 nodes logged 119,000 and never came up. The simulator cannot see this, since its handshakes are free.
`TlsDialer` now runs one handshake per target at a time, off the loop, and gives the socket of an abandoned attempt to the
next. The same site was then ready in 13.6 s, the JVM's start included, and the whole cluster was fresh 7 s after it was
ready instead of 65 s. The two parts of the change were not measured separately.

- The first version of the fix crashed nodes: a waiting socket can close one task before its connection learns of it. The
  unit tests and the 16 machines passed; the next local runs all failed. It was on main for five minutes.
- With a timeout of 2 s, twelve nodes on 8 cores still timed out handshakes for 20 s at start. It is now 5 s.
- 16 nodes with TLS on 8 cores still needed over 60 s to be fresh for the first time. [The cause](timing.md) was the JIT compiler.

**A partial sum looked like a last known value** (seeds 401, 645 and 653). After a move, a substation had 39 of its 53 meters and a lower
`reading_count` at a higher version. The row was marked as mixed and the copy was stale, but a missing or old proof took
precedence in `reason`, so the reader could not tell it from an ordinary cut. `topology_changing` now comes first in every
client. The partial row is still published: during a change, "content never goes back" holds only for other reasons.

**Refusals had no slack.** A POST gave its owners 1.42 s, so any pause of 80 ms broke the promise of 1.5 s. Owners now get
1.1 s, and the HTTP thread answers by itself at 1.3 s.

**A restarted local node could not bind its port** (seed 326). The allocator assumed that ephemeral ports start at 32768.
It now reads the range from the kernel.

### Faults of the checker

Each was replaced by a check that is as strict about what the cluster did.

- A copy counted as stale since its previous read, although a slow HTTP reader took 2 s between two reads. The read's age
  now says when it turned stale.
- One thread per node read all views, and waited a second for each view across a cut. After a restart during a partition
  it reached the node's own views 10 s late. There is now one thread for each set of input sites.
- The simulator reported lost readings in seed 941006937 of a94f4a6, for a meter that had rightly moved away. A site that was
  cut off numbered its change 3, since it had not heard of another site's version 5, and the oracle expected the new meters
  only from version 6 on. It now counts from the version of each view's own site.
- A fault whose recovery failed was neither recorded nor undone, so one cause gave thousands of violations.
- The verifier's garbage collector is part of the measurement, since its process holds the feeds. The parallel collector
  paused for 150 ms on average. ZGC was the wrong guess: all clients stalled for 2 to 3 s at 58 s and at 117 s, while a
  server's log and a UDP probe between the servers showed nothing. Those times fit ZGC's first cycles, at 10% and 20% of the
  heap, but that was not logged. G1 with a young generation of 256 MiB paused for at most 26 ms, and the stalls were gone.
