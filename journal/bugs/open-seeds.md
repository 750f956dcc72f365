# Simulation seeds that fail

**Found by** the simulator. Any change of the protocol alters a seed's run, so a seed replays only on its commit, and passing later proves no fix.

## On 4b3d09e4

| Workload and seed | How it shows | Cause | State |
|---|---|---|---|
| `rolled-back-commands` 600989 | A topology command fails with "in the phase LOCKED; expected PREPARED" | A site returns to disks from its preparation, and the command did not start again | [Fixed](../recovery-register.md) |
| `ground-truth` 609668 | A fresh view understates its feed age | An isolated former owner accepted confirmations | [Fixed](../feed-instances.md) |
| `ground-truth` 624811 | `REJECTED_READING` | A backlog at its original pace was taken for a clock step | [Fixed](../exact-identity.md) |
| `ground-truth` 628549 | `FALSE_DEGRADED` | A second step back of a clock lengthened the wait for a steady offset | [Fixed](../exact-identity.md) |
| `ground-truth` 631952 | `COMMAND_ON_HELD_VALUE` | A scan was compared with a row of another version | [Fixed](../proven-values.md) |
| `ground-truth` 620693 | `UNFLAGGED_FEED_LOSS` | The oracle dated a change of feed from a delayed reading | Oracle corrected; no test of its own |
| `site-loss` 602617 | A meter's newest reading is shown, and it counts as silent | Its timestamps count readings, and one overtakes a backlog of 11 s. That step looks like a delay | Ambiguous: now held for 30 s, and not dark; `AmbiguousReadingTest` |
| `ground-truth` 602698 | A view behind a healthy feed is degraded | A rebuild of the partition makes every feed confirm again, and the owner changes 0.1 s later | Open, and [documented](../../docs/feeds.md#how-it-works). Exempting the feeds below unchanged views would let a reader keep a feed time that a new remote input does not satisfy. Edits are in place now, but one that relinks a feed's sources has the same effect; expected failure in `UninvolvedViewTest` |
| `rolled-back-commands` 505929 | The same | A reconciliation starts after a heal, and a reading waits meanwhile | Open after `confirm-site`; otherwise fenced. The pause lasts several round trips between sites; expected failure in `UninvolvedViewTest` |
| `site-loss` 500895 | Readings miss their deadline after a takeover | The seed reduces batches to two events and a few pending ones, so the backlog drains too slowly | Open, no test: it needs limits that only the simulator sets |

## With exact identity

On 74cc2c36, 3 of 1,000 new seeds failed, 200 each of five workloads. On 8a838e99, 3 of 1,200 of `ground-truth` did.

| Commit, workload and seed | How it shows | Cause |
|---|---|---|
| 74cc2c36, `site-loss` 8100174 | A reading is not acknowledged 12 s after a takeover | The seed shortens the recent period to 2.5 s, so the standby lacks two segments, and look-ups near them get `retry`. [Fixed](../takeover-history.md#a-reading-below-the-marks) |
| 74cc2c36, `triggered-faults` 8100089 | A site is destroyed 0.9 s into a move, and taken over from a backup. A fresh view has 155 of 156 acknowledged readings | A reading in flight got `expired`, as the origin had lost the moved range, and the oracle took that for an acknowledgement. [Fixed](../history-transfer.md); `MovedReadingsTest` |
| 74cc2c36, `history` 8100026 | A meter is silent 2.6 s after its gateway's clock stepped 3.8 s ahead | Two of three nodes had slow clocks, which breaks an assumption: by their median, each `measured_ms` was 3.2 s in the future. The oracle now exempts meters that need `measured_ms` in such a site |
| 8a838e99, `ground-truth` 7000094, 7000297, 7000783 | `WRONG_HELD_POWER` twice, and `WRONG_HELD_COUNT` | A stopped or coarse clock beside a counter reset or a restart of the site, which is [ambiguous](../../docs/guarantees.md#ambiguous-readings). All three pass on that commit with the bounds of 3b3de2b8; `AmbiguousReadingTest` |
| f261feec, `site-loss` 101 | Two readings cannot be read back after a salvage. The site was destroyed 1 s into a move | The moved state had counted both, and the standby lacked them. [Fixed](../history-transfer.md); `MovedReadingsTest` |

## 20,000 seeds of `ground-truth`

On 85e26708, 30 of the seeds from 9100000 failed.

| Count | Example | Cause | State |
|---|---|---|---|
| 2 | 9106319 | A reading whose look-up was overtaken lost against an earlier `measured_ms` | Fixed; `VerdictOrderTest` |
| 1 | 9104937 | The router took every refusal of a single event for a move, so the feed confirmed past that event and those deferred behind it | Fixed; `FeedTest` |
| 11 | 9100367 | A counter restarts while its clock stands still, and is held for a probation | Bounds widened, limit documented; `AmbiguousReadingTest` |
| 10 | 9100553 | A wrong clock keeps its first reading's delay in its usual offset, so it needs a probation after a gap | The same |
| 2 | 9100275 | A new instance of a lost feed is lost until its confirmation is logged | Bounds widened |
| 2 | 9104077 | An owner changes just after an adoption, by its timing | Bounds widened |
| 1 | 9106209 | A restarted simulated gateway took the token of a reply to its former process | Workload corrected |
| 1 | 9114458 | An unproven spike between two scans | [Fixed](../proven-values.md) |

On 3b3de2b8, which lacks the router's fix, 5 of the 20,000 seeds from 9200000 failed.

| Seeds | Check | Cause | Test of the fix |
|---|---|---|---|
| 9203010, 9203883, 9208104 | `HIDDEN_READING` | Counter and clock were reset onto a key that was stored before the newest 24 segments, so the reading seemed late. A timestamp before the meter's first now searches all segments. Doing so for every late reading would make each undeclared backlog read a week of segments | `RebootTest` |
| 9208639 | `FROZEN_HOLD` | A site's restart delayed a hold's first scan by 1.5 s, and a needed value was unproven only until then. A hold now starts with its first scan | `ProvenValueTest` |
| 9208858 | `WRONG_HELD_POWER` | A delay of 6.3 s made a clock that was 9.8 s fast look corrected, so the usual offset kept the delay. After backfill, punctual readings were 5 s early, beyond the halved tolerance. Below a confirmed offset the full tolerance applies again; without that condition a draining backlog turned live | `AmbiguousReadingTest` |

## Later seeds

| Commit, workload and seed | How it shows | Cause |
|---|---|---|
| e5a11801, `triggered-faults` 7410044 | A meter is stale 0.6 s after a reconciliation | The destination finished first. A gateway asked the origin once just before it finished too, took it for a rolled-back partition, and confirmed nothing to the destination for 3 s. The router now asks again for 1 s; `FeedTest`. Ignoring an origin without the feed was rejected, because a first reading could then pass unnoticed |
| 37811b1f, `history` 73111, 73444 | A look-up takes an expired reading for new | The checker probed the series that the meter had before it moved away and back. Retention drops the ranges of that series, which no reading can name. The checker now probes the present series, as a resend does, and both seeds pass on that commit |
| 815a9e65, `history` 88244 | A view is stale behind a feed without any fault | The simulated HTTP gateway sent its second request before its first reply, against the documented rule, and so left a meter with an instance that never confirmed. It now waits for that reply |
| Near 5094333c, `ground-truth` 9400523 | A meter whose clock is 32 h slow is still held 47 s after a backlog has drained | Its probation started at a reading with a delay of 2.03 s, and restarted 27 s later at one with 0.015 s. That is the reference model's rule, so the oracle now allows 65 s after a delay that is within 2 s of the final one; `AmbiguousReadingTest`. The seed no longer replays, so this correction is by its description. Restarting at half the tolerance in the first seconds would lengthen the probation of every gateway that posts every 2 s, and moving the reference would accept a backlog that drains twice as fast |
| 5094333c, `ground-truth` 7800109 | A meter whose clock is 8 s fast is held after delayed readings and backfill | A delay of 8.9 s made the clock look corrected. After the backfill its punctual readings looked like a clock that was set forward behind a backlog, which the model holds too. Oracle and contract completed; `AmbiguousReadingTest` |
| Near 619c9a62, `closed-loop` 94532 | After the faults, a shed is executed but stays `unknown` | Ownership returned to the preferred node while the receiver was answering late, so neither owner got an answer in time, and the shed load no longer met the condition. The state is right. The check now accepts it if answers are late and two processes attempted the command |
| a255d6dd, `closed-loop` 88219 | `repairSomeExtremes` throws, and a replica stops | A follower applied a batch after its partition's last view had left. Fixed by 1efc83b1; `DefinitionTest` |
| 619c9a62, `closed-loop` 7600112 | A shed is never restored | One partition refused a renaming, and another spread its wildcard. Fixed by 4e1cc8be; `DispatcherTest` |
| c2c65aa3, `ground-truth` 266 | `FALSE_DEGRADED`: a meter whose clock is 7 h slow is held after its gateway has stopped for 21 s | The stop began in the meter's first probation, and so restarted it, as documented. The oracle looked only at the end of the gap, which was after its bound of 47 s. It now looks at the start, and the seed passes on that commit with it |
| 5094333c, `site-loss` 9100180 | As 88244 | The same; it passes on that commit with the corrected gateway |

## Sweeps before 0.3.0

Five shared cores run about 1.3 seeds of all six workloads per second, so 20,000 take over four hours. No function has over 4% of the profile, and the simulator's own queue has 6%, so it was not optimized.

| Commit | First seed | Seeds of each workload | Failures |
|---|---|---|---|
| 44e52e10 | 11000000 | 2,627 | 12 |
| A draft of 83a2dd06 | 12000000 | 460 | 0 |
| 84229400 | 13000000 | 550 | 1 |
| 2c5db35b | 14000000 | 739 | 0 |
| 84b785ad | 15000000 and 16000000 | 745 and 361 | 2 |
| 79b21140 | 17000000 | 727 | 1 |
| a411506b | 18000000 | 1,508 | 4 |

| Workload and seeds | How it shows | Cause | State |
|---|---|---|---|
| `site-loss` 18000210 | A segment is on no node after `take-over-site --backup`, and a resend waits for the 20 s loss timeout | `HistoryUploader` sends a segment only to the owner, and the command returns before a follower has it. The owner's disk was emptied 0.75 s later. `cluster restore` has the same uploader | Fixed: the command also uploads what a reachable follower still lacks; `SimulationTest` |
| `rolled-back-commands` 18001242 | A meter is stale with `owner_unreachable` for over 10 s | The rollback lost a move, and a cut began 1 s after the site's restart | [Oracle corrected](#traced-after-030) |
| `site-loss` 17000703 | The same wait after a takeover | One standby holder was down, and the other's copy of a segment was deleted after the site's destruction | The oracle's 10 s did not exempt the [documented 20 s](../../docs/history.md). The workload now [audits the takeover](takeover-time-ignores-damaged-segment.md) and waits for them; not replayed with that change |
| `rolled-back-commands` 18000112 | A view is degraded for a few milliseconds | After an edit, the owner has no proof while it defers publishing under a backlog, and the rebuild lets no feed retain its time | Ordinary edits [no longer rebuild](../relinking-in-place.md). Open for a reconciliation, which does; no test |
| `closed-loop` 18000660 | A rule stays inhibited | By the log, an inhibit that had reported its site unreachable committed just after the workload's `releaseAll` had seen none | Fixed by [the deadline](abandoned-action-runs-later.md) |
| `ground-truth` 16000030 | `FROZEN_HOLD`: a shed on frozen spikes | A meter with a report interval turned unproven without a new reading. The hold took its weight for that of another meter's earlier unproven spike, and subtracted only one of them | Fixed by f1b5bea3; `ProvenValueTest` |
| `ground-truth` 16000170 | `HIDDEN_READING` | After a wrap, counter and clock were reset onto an old stored key. Only a slightly lower sequence searched all segments; a far higher one now does too | Fixed; `RebootTest` |
| `triggered-faults` 11001846 | `reading_count` is too low after two moves and a takeover | The second move had more meters, and so a shorter period of included readings. It left an empty range to the site in between, which counted as lost with that site. Backfill was then stored but not counted | Fixed by 83a2dd06; `MovedReadingsTest` |
| `closed-loop` 11001436, 11001677 | A wildcard rule disappears after `rules apply` | An earlier, refused apply was still retrying at a disconnected site, and then removed the wildcards with a newer revision. The command line exits first, so only a longer-lived caller could see it | Fixed by 90cc8d69; `DispatcherTest` |
| `rolled-back-commands` 11000508, 11000572 | A site's view is degraded during a move in another site | Each edit discarded the proofs of all remote inputs until the next commit | Fixed by 7ab83a5c; `LiveMoveTest` |
| `history` 13000393 | A site's view is stale while a disk stalls in another site | Since e7e3ae70 a router verified no route to an owner that answers, even if it commits nothing. Verifying after every stall brought back the look-ups of an overload | Fixed by 1c9f2336; `FeedTest` |
| `rolled-back-commands` 142 | A site never resumes after a rollback | A registered voter's tombstone | [Fixed](../recovery-register.md); `RollbackTest` |
| `closed-loop` 11000019, 11001368, 11002502 | As 94532 | | Oracle corrected |
| `closed-loop` 11002061, 11002551 | The rules are not listed | The simulated operator kept its first map after all replicas had been replaced | Workload corrected |
| `rolled-back-commands` 11001274 | One id names two commands | They differed only in the owner time, which a move converts and no receiver gets | Oracle corrected |
| `site-loss` 11002422 | A salvage refuses a directory | A flipped bit in `cluster-map` | The operator now copies that file, as the error says |

## After the work on the storm

On 92b0d38b, 284 seeds from 1001 ran all eleven workloads, and two runs failed. Both seeds pass on f58794b3, where they take another course.

| Workload and seed | How it shows | Cause | State |
|---|---|---|---|
| `site-loss` 1269 | `READING_NOT_STORED`: 21 readings of a meter are missing after a takeover, although they precede the printed time | The first holder got their segment at 11.3 s. The second crashed at 11.8 s without it, the site was destroyed at 12.5 s, and a bit of the only copy flipped at 14.2 s. The owner logs the lost segment, but the takeover's time does not allow for it | [Fixed](takeover-time-ignores-damaged-segment.md) |
| `rolled-back-commands` 1068 | `UNFLAGGED_FEED_LOSS` on a degraded view, just after a retired feed has returned | The feed was retired at 11.2 and 15.5 s, and its site rolled back to 12.5 s. The oracle keeps only the last retirement and discards it with the rollback, so it misses that the meters joined anew. | The oracle now keeps every retirement, and the seed passes on that commit with it |

## Traced after 0.3.0

Each was replayed on its own commit, those of `rolled-back-commands` with the owners' verification or the meter's feed logged every 200 ms.

| Commit, workload and seed | How it shows | Cause | State |
|---|---|---|---|
| 81743ed9, `rolled-back-commands` 31000621; a411506b, 18001242 | A meter is stale for 11 s after a rollback | The rollback lost a move, so the partition was [unverified](../../docs/reconciliation.md#verification) and needed every site. In the first seed another site had isolated nodes throughout, and a quorum for only 3 s at a time. In the second, a cut began after 1 s. The oracle counted its 10 s from the rollback alone | While a partition is unverified, the oracle counts from the last fault of any site or link. Both seeds pass on their commits with that. `RolledBackChangeTest` checks the wait |
| 81743ed9, `site-loss` 31005950 | A former node refuses its directory as another node's | Its `cluster-map` was corrupt, and the operator copied another node's for the salvage, as the error advised. That file names its node, so the refusal is right | The advice now includes deleting the copy, which the workload does. The seed passes on that commit with it |
| 81743ed9, `rolled-back-commands` 31005141 | A meter of site a is unreachable during a cut between sites | Gateways in two sites shared a feed name. The local one restarted, and the meter was in probation, so its readings joined no instance. The remote instance adopted it, because only that one had confirmed for 6 s, and the cut then made it lost | Open: an owner does not know an instance's site. The meter is flagged, and the next current reading ends that. Expected failure in `FeedInstanceTest` |

Waiting for a restarted instance before an adoption was rejected for the last one. It lengthens the time in which an outage is hidden, and a remote instance would still adopt from a gateway that does not return.

## After the fixes to old clusters

On 6aab210c, 100 seeds from 52000 ran all twelve workloads, and 3,100 more ran `retention`: 600 from 53000 and 2,500 from 54000. Five runs failed, all of `retention`.
On 1b2cef7d, before these fixes, 4,500 seeds of it from 52000 had one failure of the first kind and none of the second. That suggested a regression, which was a wrong guess: both causes of the hang are older.

| Seeds | How it shows | Cause | State |
|---|---|---|---|
| 53372, 55598, 56432 | `READING_NOT_STORED` after the lost segments have been returned | The first page lacks those segments, and says so in `retained_from_unix_ms`. They are found before the last page, and `ReadBackChecker` keeps only that page's value. The workload's wait for them passes while a restart leaves the partition without an owner | A real client was misled too, so [the cursor carries the value](listing-forgets-skipped-loss.md). The checker starts a listing again when the value falls, and the workload waits for every owner. Each change alone makes the seeds pass on that commit |
| 52050 | `NO_RESULT`: a reading has no result 90 s after the last fault | An import stopped when a change of the settings replaced the state | [Fixed](import-stops-after-setting-change.md) |
| 56334 | The same | Resends kept every look-up slower than their timeout. 54565 fails that check on b1fb6c02, and was not traced there | [Fixed](resends-repeat-slow-lookups.md) |

## Before 0.3.1

On fd19e1b2, the seeds from 70000 and from 71000 ran all twelve workloads, 500 each. A correction of the simulator was applied to that commit, and its seeds then passed.

| Workload and seeds | How it shows | Cause | State |
|---|---|---|---|
| `retention` 70160 | `UNREADABLE_HISTORY` after a move | As 52050 | [Fixed](import-stops-after-setting-change.md) |
| `closed-loop` 70140 | `OWN_RESTORE` 1 s after the gateways' pause | A slow meter was still live with a value of 28 s, and the timer waited only for held meters | Fixed by 26c7eb04 |
| `triggered-faults` 70488, 71334, 71432 | A reading waits for a missing segment; acknowledged readings are lost | A site's former host was destroyed within seconds after the site had moved back, with one of its nodes down. `move-site` returns only once the segments have arrived, and the simulated operator skipped that step | Workload corrected |
| `triggered-faults` 71106 | A topology change is lost in a takeover | Only the destroyed site had the commit. The client learned that, and `topology apply` exits with 1 then, but the simulated operator ignored the result | Workload corrected: it repeats the file |
| `triggered-faults` 71121 | A copy cannot read a segment for 60 s | The simulated copy took no lease, unlike a backup. The segment was merged and deleted, and a stopped replica could not confirm its absence | Workload corrected |
| `outages` 71051 | `MISSING_OUTAGE` 1.4 s after a slow meter's timeout | The meter moved twice, and its [timeout pauses](../../docs/events.md) while it is frozen | The oracle adds each meter's measured freezes |
| `outages` 70205 | `MISSING_OUTAGE` of a meter that does not move | With 220 ms between the sites, an HTTP gateway's replies wait for its moving meters, so its feed is lost for 1.2 s in a local partition. The dark meter counts as unreachable meanwhile | Open, no test. The answer is flagged correctly, and the oracle stays strict |
| `ground-truth` 71118 | `FALSE_STALE`, with a feed age of 1,088 ms | By the log, a resend in a current batch waited for its look-up, beside a shuffled backlog and the final listings, with up to 34 ms per step of a search | Open, no test: the [missed target](../../docs/history.md#look-ups) that old readings delay no current one |
| `rolled-back-commands` 71218 | `FALSE_DEGRADED` in another site, with a feed age of 1,033 ms | An owner stalled for 300 ms at a time, and was being replaced 3.8 s after that began. The oracle exempts only a failover | Open, no test |

Seed 921 of `overload` was reported for 511e2ddc, and passes on it and on 915ee6d6. Its symptom was [reproduced and fixed](site-unreachable-during-handover.md) from its description.
