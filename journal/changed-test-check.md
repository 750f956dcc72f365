# Checking the changed tests

**Problem.** Several tests and oracle bounds were changed after they failed, and four bounds turned 25 of 30 failing seeds into passes.
A model that wrote none of them compared each with the promises and the docs, on 18609d1c. Planted bugs were compiled from copies of the sources.

No change was found to hide a bug of the product. Two leave a promise with less coverage than it needs.

## Not justified

| Change | Finding | Remedy |
|---|---|---|
| `SETTLING_NS` from 14 to 47 s | The value follows from the 30 s probation, but a `ground-truth` run lasts at most 47 s. A meter that may need a probation therefore never has to be live again: no meter reached the bound in the 400 seeds from 1000, and all of them pass with a probation that never ends. 42 cases of `CurrentEventTest` and `AmbiguousReadingTest` catch that bug, outside the simulator's random faults | Run some seeds for 50 s after the heal, and plant that bug |
| No `OWN_RESTORE` check of the first command after a rollback | The oracle cannot know the lost shed, but the rule for a missing record needs none. `closed-loop` has no rollback, so no seed checks it. One case of `OwnRestoreTest` catches a planted bug there | Done: `closed-loop` ends with a rollback. In clusters of one site it gave `FALSE_RESTORED` in 6 of 100 seeds, because nothing witnesses the loss; docs/rules.md states that, and only clusters with several sites get the fault |

## Justified

| Change | Reason |
|---|---|
| `mayBeCorrection`, `hasCounterFallen` | A counter that restarts on a stopped clock sends the same bytes as a corrected series. Holding it is safe in both histories, and documented. `AmbiguousReadingTest` requires it to be held, and live later |
| `hasDelayedFirstOffset` | It needs a wrong clock, a delayed first reading and a gap. The same test requires the exact result. All three bounds exempt a meter for the rest of its run while `SETTLING_NS` exceeds it |
| `mayBeNewInstance` | 0.5 s after a joining reading, and only while its feed or peer may await an adoption. [Feeds](../docs/feeds.md#instances) states it. It allows a cautious status, never a fresh one |
| `mayLackProofAfterAdoption` | It needs a change of owner, and extends the existing allowance for a join to an adoption. It too allows only a cautious status |
| `RequestWriter` drops earlier tokens | A new process cannot receive a reply to the former one. The workload broke the token's contract |
| `formerlyFailingSeeds` deleted | A seed replays only on its commit. All ten still pass, so no failure was removed. 602698, 505929 and 500895 stay [open](bugs/open-seeds.md), and 620693 has no test |
| `StormScenarioTest` allows the backlog deadline | The test was committed that way. Any other error fails it, and the final reading counts are exact. `bench storm` still reports the miss, so the test is no evidence for the deadline |
| `shed_effect_ms: 0` in fixtures | Their receivers change no load, which is what 0 declares. `closed-loop` catches `partial_shed_is_ignored` in 8 of 40 seeds. The workloads use 0 or 1 s, not the default |
| `darkMetersOfALostMoveAreHeld` | It runs both histories, requires no command in either, and checks the documented remedy |
| `KafkaLagMonitorTest` | The removed case let a producer's timestamp prove a record current. The new rule is stricter, and `SourceTestBase` checks that the record is saved and held |
| `ReadingLookupTest` | The case tested a shortcut that was deleted with it. `SegmentSearchTest` compares the replacement with a search without a cache |
| `CurrentEventTest.passProbation` | The design replaced 0.2.0's rule by probations. The helper asserts nothing for 42 s, even for clocks that need no probation. Other cases cover that: 9 fail if every wrong clock starts held, and 66 if a stopped clock is held |
| `OldValueRuleTest` | The design blocks rules on unproven clocks, and forbids a shed's own restore. The new cases assert the reason and the remedy. One weakness: `aLastGaspConfirmsNothingForASilenceTimeoutAfterItsFeedReturns` takes `lostEntries` from the product's state |

## Planted bugs

| Bug | Result |
|---|---|
| `stopped_clock_is_held` | 392 of 400 seeds fail, with the former bounds too. 388 report `WRONG_SILENT_COUNT` and none `FALSE_DEGRADED`, which the script expects, so it prints "NOT caught" |
| `adopted_value_stays_live` | **Not caught** by 400 seeds with the widened or the former bounds, nor by `FeedAdoptionTest`, `FeedInstanceTest`, `FeedStatusTest`, `SilenceAndFeedTest` or `HeldValueRuleTest`. It needs a test that adopts a last gasp |
| `restart_keeps_instance` | 8 of 40 seeds as `UNDERSTATED_FEED_AGE`, but none of 120 as `WRONG_HELD_POWER` |
| `small_feed_makes_stale`, `unreachable_only_when_silent` | 7 of 40 seeds each |
| The router takes any refusal for a move | `FeedTest` fails |

## On real processes

No run lost a reading, counted one twice or showed a wrong value as live.

| Run | Result |
|---|---|
| A takeover after a cut of 7 s, then two HTTP replays, for 12 meter behaviours; once more in reverse order | Counts and stored readings are exact. A counter that was reset in the lost interval, without `measured_ms`, shows an older value as held until later readings arrive |
| A takeover while the Kafka source is down, with a re-added meter | Counts are exact, and the former device's records are omitted |
| Kafka records from before the source's start | Saved once, and held |
| Kafka and HTTP feeds with a rejected meter | That meter becomes held, and the others stay fresh |
| Partial sheds with the default `shed_effect_ms`: 2 W, half, a ramp, no 2xx, a rule edit; once more with each node of the site killed in turn | No shed caused its own restore. A rule restores when half of its meters leave the view, and when a load returns during `shed_effect_ms` and falls afterwards, which is a documented limit |

Not tried on real processes: a takeover whose standby lacks segments, and an owner that answers `overloaded` to a single event.

## The second check: from 18609d1c to 78aadd2d

Another model that wrote none of the changes read each test, oracle and benchmark check that lost lines, and each listed change of a set-up. None hides a lost reading or a wrong answer.

### Looser than before

| Change | Finding |
|---|---|
| `ReadChecker` lets a meter with a wrong clock be silent once two node clocks of its site are over 1 s slow | It allows only a cautious status, and the docs require a correct median. It is wider than needed: it also applies to five voters, where two are no median, and it outlasts a step that corrects a clock |
| `DelayClassifier` allows 65 s for a restarted probation, and a hold after a delay that cancelled a clock's lead | Both are documented, and `AmbiguousReadingTest` has a case for each. Few runs last 65 s, but 2 of 120 seeds still catch `probation_never_ends`, and 112 catch `stopped_clock_is_held` |
| Five expected failures became tests of the wait (c7caffcd) | The behaviour is unchanged, and [guarantees](../docs/guarantees.md) lists each wait. They are limits now, and no fixes. Each new test asserts the wait or its remedy, and the scripts assert exact counts |
| `ClosedLoopWorkload` accepts an unconfirmed shed | Only with late answers and two senders, and the breaker must be open |
| `verify cluster` exempts inhibits from its check during rollbacks and takeovers | [Dispatching](../docs/dispatching.md#inhibits) promises them there while another site answers. Only [the independent record](independent-record.md) checked that on real processes |
| `LiveMoveTest.aSiteMoves` disables background tasks of up to 300 ms | The test is new, and shows only that a move without such a task is live. Both seeds pass with them too on 059a2544 |

### As strict or stricter

| Change | Reason |
|---|---|
| `MeterHistory`, `ReadBackChecker`, `TopologyFixture`, the reconciliation tests | Stricter: a move no longer excuses a missing or `expired` reading |
| `StormCheck`, `StormRun` | Stricter: final sums, fresh meters and sheds are checked too. `--without check` counts as an error |
| `HistoryTransferTest`, `MeterGateway`, `MovedReadingsTest` | Extracted helpers with the same assertions, and more cases |
| `ReplicaSetTest`, `PlacementPlannerTest` | They follow the removal of consolidation. The division after a crash is now exact, and passes with the former timing and bounds too |
| `ConflictMergeTest` pins the map of `b-1` | With that of the isolated site, five cases get the documented refusal of an addition, and so test no merge |
| `RolledBackChangeTest` waits for every partition | It passes with the former wait too |
| `Breaker`, `RuleOperator`, `RuleFixture`, `RequestWriter`, `SimulatedSalvage`, `SalvageChecker` | Set-up only. A hanging webhook now times out, as a real one does |
| `StoreChecker`, `RuleTruth`, `SnapshotCodecTest`, `WebSocketSubscriber` | The same conditions on a changed representation |
| `HeldSourceTest`, `NaiveGrid`, `ReferenceDisplay`, `ReferenceHistory` | They follow documented changes of the product, and still require one exact result |
| `OldValueRuleTest`, `LoopTaskWorkTest`, `DetourTest`, `.ci/check-planted-bugs` | Stricter: no expectation from the product's state, six fewer known failures, 100 ms less, more bugs |
| `CheckpointTest`, `LinkFaultTest`, `LinkMemoryTest`, `test_closed_loop.py`, `EventLogTest` | Set-up only, with the same assertions |
| `MeterTruth`, `MeterBounds`, `RuleTruth` with report intervals | Only meters that declare an interval get a longer timeout, and no command may rest on their outdated readings |
| The tag `slow`, and the move of packages and system tests | No assertion changed. `.ci/run` includes the tagged tests, and plain `mvn verify` omits them |
| `ApplyBenchmark` | It keeps its check of the sum, but measures cycles 9 to 16 instead of 21 to 30. Figures of the two methods are not comparable |

`adopted_value_stays_live` is still not caught by 240 seeds, but `FeedAdoptionTest.anAdoptedLastGaspIsHeld` now fails with it. `RecordedStormTest` and `SingleSiteForkTest` are new, so they have no earlier form to compare with.
