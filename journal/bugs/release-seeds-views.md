# Seeds of the last sweep before 0.3.1: views and rules

On 5ae5e38b, the seeds from 80000 ran all twelve workloads. This page has the failures of `outages`, `events`, `overload`, `ground-truth`, `closed-loop` and `rolled-back-commands`.
Each was replayed on that commit with additional logging. No oracle or workload was changed, so these seeds still fail there.

| Workload and seed | How it shows | Cause | State |
|---|---|---|---|
| `closed-loop` 80452 | `MANUAL_SHED_ENDED`: a rule sheds a transformer that a dispatcher has shed, and restores it 10 s later | The transformer moved below a rule with another webhook, and its former rule was renamed 3 s later, before the handover. The new name did not cover it, so the shed became a removed state, and the other rule started from `restored`. Both simulated webhooks switch one breaker | Product, [open](moved-view-shed-by-two-rules.md). No regression: before 61c829c6, that move needed no renaming to abandon the shed. `aRenamedRuleKeepsTheShedOfAMovedView` shows a renaming after the handover; one before it has no test |
| `rolled-back-commands` 80270 | `OWN_RESTORE` at 30 W, with a threshold of 589 W | A rollback before the shed had made the rule's record incomplete. With `shed_effect_ms: 0`, only a source at zero then prevents a restore. A meter whose clock is 10 h slow was silent in probation, and fell from 3,003 to 134 W with the demand. The oracle counts its 3,003 W | [Documented limit](../../docs/rules.md#restoring), which the oracle lacks. The demand was low, so the restore was right. After `ShedTruth.recordRollback`, only a meter at 0 W must count as off, until a confirmed restore; not tried |
| `rolled-back-commands` 81058 | `FALSE_DEGRADED`, 4 s after a gateway's restart | A meter with a coarse clock was held after backfill, so it joined the new instance only with its sixth reading. That instance is [lost until it confirms](../../docs/feeds.md#instances), which took under 0.12 s. `MeterTruth.hasJoined` takes any acknowledged reading other than backfill for a join | Oracle. The seed passes if `hasJoined` also requires `mustBeCurrent` |
| `outages` 80298 | `MISSING_OUTAGE` of a meter that does not move, 0.2 s after a move | As [70205](open-seeds.md#before-031). With 220 ms between the sites, an HTTP gateway's replies took up to 0.65 s, with `retry` for two moving meters. Its feed's age reached 1.3 s in a local partition, so the dark meter counted as unreachable | Product, open, no test. The meter is flagged correctly. No regression: 70205 is from fd19e1b2 |
| `overload` 81371 | `UNDERSTATED_FEED_AGE`: a moved meter is fresh with a feed age of 114 ms, and lacks a reading from 1.2 s earlier | The Java writer's frames to the former site took 682 ms each way. One reading was still on that route when the new owner saved the next. `OutdatedRoutes.onBatchApplied` then cleared the meter's mark, so the first reading no longer held back the new partition. It is resent after its refusal. The copy had the newest value, and a low `reading_count` | Product, open; [below](#a-reading-on-its-former-route). No regression: that code is the same on fd19e1b2 |

## A reading on its former route

`FeedTest.anEventOnItsFormerRouteHoldsBackTheNewPartitionAfterALaterOneIsSaved` is the expected failure. It needs a round trip to the former owner that exceeds the meter's reporting interval.
By the code, a resent earlier reading can clear the mark too, and the copy then lacks the newest value until the next refusal arrives.

No fix was built. Keeping the mark while any other lane has older events would, by the code, never clear it under steady load. The seed passes if no batch clears a mark.
A fix must hold back a partition for each waiting event whose source's present route leads there, without a scan of all batches for each token.
