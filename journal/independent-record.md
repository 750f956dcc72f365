# An independent record of 0.3.0

**Problem.** Background checkpoints, warm successors, standby deltas, live moves, admission, the store's pages, the event log, wildcard rules and inhibits had only their authors' tests.
A model that wrote none of the code listed what the docs promise, recorded HTTP and WebSocket clients on real processes, and checked the record with its own oracle. That checker is not in the repository.

## Method

Nodes are killed, paused, emptied, corrupted, disconnected, rolled back and taken over, while topology changes, splits, drains, backups and `move-site` run. A fifth of those commands are killed and repeated.
After a permitted loss the gateways replay from the reported time.

| Client | What must hold |
|---|---|
| About 130 tracked meters, with feeds, backfill, resends and new generations | Each view's sums lie between what was acknowledged before its proof and what was sent. A version has one value |
| 1,200 bulk meters per site, with bursts of up to 25 times their rate in one site | Exact final counts |
| Old readings in random order, skewed to a few of 8 meters per site; 30% of the batches are resends | Exact counts, and every field reads back once |
| Three readers of stored readings, through a random node per page | Each reading that was acknowledged before the first page appears once, in order, with the same `saved_unix_ms` |
| Four followers of the event log, with filters | Each gets every event of the final log once, or `gap`. Starts and ends alternate. Each command and dispatcher's action is logged. No outage contradicts an acknowledged reading |
| Two wildcard rules whose views cross their thresholds every 1.5 s; a dispatcher; a webhook that refuses half of the attempts | No decision follows an acknowledged inhibit, and no attempt arrives over 0.3 s after it, also through takeovers and rollbacks. Critical transformers get no command |

Nine planted corruptions of a clean record each failed their check. The record has no TLS, Java client, broker source, wrong clock, retention or restore.

## Findings

| Commit | Finding | Outcome |
|---|---|---|
| 44e52e10 | After two takeovers during a backup, a partition lacked a segment for over 78 s, and its meters' stored readings got 503 | The backup's lease blocked the loss timer. The search also found a holder that dropped imported segments before it had their merge. Fixed in f5b43921 |
| 72944921 | A standby's first copy after a `move-site` counted without its newest segments, so a takeover lost two. The replay made every count exact | Fixed in 15307942 |
| 72944921 | A partition that a reconciliation created again logged outages of 25 s for about 600 reporting meters | Fixed in 64e9d919 |
| 44e52e10 | A region's events omitted those of its substations | Fixed in 2a917f09 |
| 44e52e10 | Followers get `gap` after a site's power loss that lost nothing | A restart cannot be told from old disks; now documented |
| 72944921 | After a segment was lost, `retained_from_unix_ms` of all 512 sampled meters, in all sites, was 25 s after it, although every reading read back | It is per partition and spreads with moves. It errs only toward caution, and is unchanged |

None recurred in the later runs. The seed fixes only the order of the faults, so that is weaker evidence than each fix's test.

## Runs during the work

The nodes, the commands and the checker shared four cores. No run lost an acknowledged reading, counted one twice, showed a wrong view as fresh, or sent a command during an inhibit.

| Commit | Sites × nodes | Seed | Faults; operations | Result |
|---|---|---|---|---|
| 44e52e10 | 3 × 3 | 1 | 13; 15 | The two findings about the event log |
| 44e52e10 | 3 × 3 | 2 | 7; 31 | Aborted by the missing segment, so it has no final check |
| 44e52e10 | 2 × 5 | 3 | 25; 56 | The same two findings |
| 72944921 | 3 × 3 | 2 | 6; 11 | Aborted without a final check: the checker destroyed a site whose standby had no copy yet. Region lag p99 1.35 s |
| 72944921 | 3 × 3 | 2 | 16; 41 | The lost segments and the false outages |
| 72944921 | 3 × 3 | 6 | 18; 40 | The two findings about the event log. Region lag p99 1.37 s |
| f5b43921 | 3 × 3 | 2 | 17; 44 | No violation by the product |
| c59e3ed3 | 3 × 3 | 8 | 12; 32 | No violation by the product |
| 9399ae92 | 3 × 3 | 10 | 24; 56 | No violation |
| 059a2544 | 3 × 3 | 2 | 16; 35 | No violation |
| 84b785ad | 2 × 5 | 12 | 24; 70 | No violation |
| f1b5bea3 | 3 × 3 | 13 | 17; 45 | No violation |

`verify cluster --tls --meters 1000 --seconds 150 --seed 7101` on 44e52e10 overloaded those four cores with its 12 nodes: it had 6,100 violations of the speed checks, and none of another check.
With two sites of three nodes, seed 7102 on 106aed80 had 39 faults in 333 s and no violation.

## The final runs

All are of 78aadd2d, on a shared virtual machine, with nodes that use only the first JIT tier. **The planned 15 minutes of `verify cluster` in one piece were not completed.**

| Run | Cores | Result |
|---|---|---|
| `verify cluster --tls`, 3 sites × 5 nodes, seed 7103 | 7 | Stopped before its first fault, without a verdict: the cores were saturated, and the copies were not all fresh in 60 s |
| The same with 2 × 5 | 7 | **Aborted after 247 s and 9 faults** by one `NO_RECOVERY`, and 14,911 violations of the speed checks. No other check failed |
| 2 × 5, 280 s, seed 7104, without `rolling_restart` | 11 | 37 faults, 2.0M operations, no violation |
| This record, 3 × 3, 300 s, seed 21, without permitted losses | 4 | 25 faults and 43 operations. **Three copies of one view missed the heal deadline** |
| This record, 3 × 3, 300 s, seed 22, with takeovers, rollbacks and forced recoveries | 4 | 20 faults and 50 operations. **One topology change was reported as applied, but was not** |

In both records every acknowledged reading that was read back was stored once, the final counts were exact, and no command followed an acknowledged inhibit.

**A move that did not happen (open).** `topology apply` moved a transformer from site b to site a. After 2.7 s, site a was destroyed, and it was taken over from a copy that preceded the command.
The command exited with 0 after 15.8 s. For the next 15 s, until another file was applied, views and queries showed the former topology as fresh: 2,375 reads and two queries.
Their meter counts were those of the former topology. The cause was not traced, and there is no test.

**The abort was a fault of the verifier, which now starts no rolling restart while sites are disconnected.** It ran `rolling_restart` while the two sites were disconnected, and waited for a healthy status, which that excludes.
The earliest violations of the speed checks fall in the first two minutes, when the cold start saturated the cores and left a feed over 50 s behind. The later ones were not examined. With 11 cores, all copies were fresh after 4.9 s.

**The late heal.** A site restarted, with one empty disk, during a split and a move. Its `region_global` view was stale for 11 s after the nodes answered, until the next fault began. The machine's load average was 117, so this does not separate the product from the lack of CPU.

## Faults of the checker

| It demanded | But |
|---|---|
| That `outages` lists no transformer with a live meter, and `overloads` each overloaded one | Partial outages are listed, and dark transformers are no overloads |
| That each silent meter behind a working feed is dark | One that sends backfill is not |
| That the flood's powers of up to 9 MW are saved | 41 were no-data codes or unsigned exports, and rightly rejected |
| An outage for 11 s of silence | A `move-site` had made its feed lost, which restarts the timeout |
| A stale feed in the last 0.4 s of an aborted run | The requests in flight were not recorded |
| That an inhibit is listed after a reply that named every site as unreachable | That reply promises nothing |
