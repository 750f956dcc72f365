# Tests changed after the storm

**Problem.** The fixes from 1b2cef7d to d2ff483c changed existing tests, oracles and fixtures, and some earlier changes had no second reader. A model that wrote none of them compared each with the former version.
This was a reading of the differences; no bug was planted.

## Not as strict as before

| Test | Change | Verdict |
|---|---|---|
| `DelayClassifier.mayNeedProbation` | A gap that begins before the settling bound and ends after it restarts the probation | Wider, for a valid reason: `Probation` and `ReferenceDisplay` both restart after a gap, which the manual now says. They need 12 s between arrivals, while the oracle allows for a restart after any gap over 5 s, as it already did before the bound. The new case applied to no reading in seeds 1 to 40 of `ground-truth` |
| `Disruptions.recordUnverifiedSite` | An unverified site's 10 s count from the last fault anywhere | Wider, for a valid reason: verification needs every site. But a site that was verified at once stayed exempt through a long fault elsewhere. **Narrowed** to at most 10 s after the verification. Seeds 1 to 40 of `ground-truth` and `rolled-back-commands` pass; 31000621 and 18001242 were not replayed with that |
| `SiteLossSimulation` | After a fault has damaged a disk in the standby's site, the loss is bounded by the audited time, and the operator waits 25 s and acknowledges it | Wider, for a valid reason: the command prints that time, and every reading must be stored after the replay. One damaged disk enables it, and the audit is not compared with the disks, so it would also accept a segment that only one holder ever had |
| `RepeatedShedTest.aSupersededRestoreEndsAManualShedIfItIsConfirmed` | The shed now lowers the load | The same assertions on an easier input. The former input no longer restores, a [documented cost](bugs/late-effect-restores-shed.md). `OwnRestoreTest` checks that wait |
| `DeletedHistoryTest` | An expected failure that required `saved` is replaced | It checks more, in two histories, and the former expectation counts a resend twice. The rebooted meter's readings [still wait](bugs/lost-segment-stalls-feed.md), which the test now requires |
| `known-issues.txt` | Seven scripts of fixed bugs left the list, and an eighth was deleted | CI no longer runs the three that were not manual. `RemovalListingTest`, `SecureClusterTest` and `test_transport.py` cover them |
| `connectors/harness.py` | A Kafka record with an explicit partition has the empty key | Those scripts no longer send records without a key. `KafkaLagMonitorTest` and a script outside CI do |

## As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| `HeapCheckTest` | Heaps of 8 and 11 MiB instead of 2 and 3 | The same topologies are refused and accepted, at the [new limit](bugs/topology-exhausts-heap.md) |
| `BackupTest` | A factor of 3 instead of 4; a refusal at 3 times the tables instead of 1.25; an expected failure must pass | Stricter |
| `GateOracle`, `EventWorkload` | No exemption for two rules' sheds, or for meters that move | Stricter |
| `groundtruth/Gateway` | It keeps every retirement | More exact in both directions |
| `ConflictMergeTest` | Its assertions moved to `TopologyFixture` | It also requires a reconciled topology |
| `SalvageChecker` | It deletes the map that it copied | It follows the error's advice; the same checks |
| `TopologyReaderTest` | A move with an interval keeps the views | The former expectation was the bug. The other case is unchanged |
| `DiskLimitTest`, `CutOverTest` | A second case | The first is unchanged |
| `backups_9_backup_exhausts_heap.py` | It initializes with a larger heap | The backup still runs with 640 MiB |
| `SecureClusterTest`, `UnknownBatchesTest`, `MovePlannerTest`, `CpuShortageTest`, `SegmentSearchTest`, the moved scripts, fixtures and mocks | Helpers, arguments and new states | The defaults equal the former behavior |

## Earlier changes

| Test | Change | Verdict |
|---|---|---|
| `test_ingest.py` | The set-up resends its first reading for 15 s | It would resend after any error, not only `retry`, but must end without one. The tested step is unchanged |
| `SimulationTest`, `ClusterInitializerTest`, `LoopTaskWorkTest` | More threads; a new case; `split` must pass | As strict, or stricter |
| `StalledChangeTest` | Site c is blocked once its first partition is locked | The same assertions: open after 15 s, then complete |
| `RebootTest` | The shown reading expires first | An easier input, for the rule that [Restarts](../docs/event-identity.md#restarts) documents |
| `PartitionPropertyTest` | An overtaken reading over 5.5 s old becomes a resend | A narrower generator than before: the model has no readings that are not current |
| `HistoryTransferTest` | The loss is acknowledged before the replay | It first requires the missing segments and the `retry`. Not weaker |
| `ClosedLoopWorkload` | A dispatcher resolves an unknown state | Only where the breaker agrees, or after the planned loss of a shed, and not while inhibits are unconfirmed. Valid |
| A refused `remove-node` | The node stays, or is removed after a kill | `RemovalRefusalChecker` requires the named histories on its disk. Valid |
| `IngestCommandsTest`, `TopologyReaderTest` | A warning's test and a refusal's were deleted | The behavior changed. `IngestFilesTest` and `TopologyTextTest` test the new one |
| `EventMappingTest`, `NaiveGrid` | An explicit unit; a meter without a power joins its feed | They follow the product, with the same comparisons |
| `DispatcherTest`, `Inhibitor`, `FaultInjector`, `ReadingLookupTest`, `VerdictOrderTest`, `MoveBudgetTest` | Further cases and checks; fewer exemptions of inhibits | Stricter |
| `Breaker`, `RuleFixture`, `QueryFixture`, `SalvageTest`, `KafkaSourceTest` | Helpers and signatures | As strict |

## Timing

The new tests of real processes, sockets and browsers in CI have no wall-clock limit under 25 s, apart from the harness's 10 s for mosquitto to listen. `console-lists.test.js` passed three of three runs at idle priority on a saturated machine.
`mqtt_broker_restart_discards_unknown_meters.py` compared a missing value with 0, so a first read without a copy would have failed it. That is corrected, and it passed one such run.

**Not read.** New simulated and unit tests, the `overload` workload, `system-tests/closed_loop`, new scripts outside CI, and the cases that `SalvageTest`, `KafkaSourceTest` and `MoveBudgetTest` gained.
From 81743ed9 to f58794b3, only the files above were read.
