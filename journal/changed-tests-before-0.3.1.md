# Tests changed before 0.3.1

**Problem.** The fixes from fd19e1b2 to ed12dee9 changed existing tests, fixtures, workloads and oracles. A model that wrote none of them compared each with the former version.

No test was disabled, and no passing test became an expected failure.

## Wider, or on an easier input

| Test | Change | Verdict |
|---|---|---|
| `SuppliedMeter`, `OutageWorkload` | The deadline of `MISSING_OUTAGE` adds the meter's freezes | Wider, and [documented](../docs/events.md). The freeze is sampled from the owners every 50 ms, so this oracle would excuse a meter that stays frozen for too long within a change |
| `SiteLossSimulation` | After a move back, the operator waits for the history before the former host is destroyed | Fewer histories. The manual asks for that wait, and `move-site` returns only then |
| `MovedOutageTest.aLongFreezeIsUnknownTimeAfterAFailoverOfTheDestination` | `unknown_ms` must exceed 5,000 instead of 10,000, and equal the time from `feed_lost` to the end | The former bound held only if the end was dated by its arrival. The new one is exact, but takes the end's time from the log. The report's bound is unchanged |
| `ReadBackChecker` | A listing starts again if `retained_from_unix_ms` falls | It excuses no further reading. The simulator reads below HTTP, so only `ReadingCursorTest` covers the [fix](bugs/listing-forgets-skipped-loss.md) |
| `BackupTest.nodesRestoreTheBackupOfNodesWithTheSameHeap` | The restoring heap is three times the restored checkpoint, instead of an earlier one | Exactly the documented limit. The two heaps can now differ by a few bytes |

## As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| `RetainedExportLimitTest` | A move to another site waits, and keeps the earlier states | The former expectation was the bug. `LocalExportLimitTest` has its assertions, for a move within a site |
| `UnknownBatchesQueueTest` | An expected failure must pass, with 50,000 long ids instead of 500,000 short ones | The burst still exceeds the reserve. Two further cases |
| `IngestFilesTest`, `MoveQuotaTest`, `WildcardRuleTest`, `MovedOutageTest`, `SparseMeterOutageTest` | One expected failure in each must pass | The same inputs, and the same or more assertions |
| `EventWorkload`, `OutageOracle` | They remove meters, use ids again, and check a second time | The first check is unchanged |
| `TopologyChanges`, `TriggeredFaultSimulation`, `RetentionWorkload` | The operator repeats a lost change, holds a lease during a copy, and waits for all owners | As the commands do. No check changed |
| `ReconciliationTest.loseDraftAndChangeWithoutSiteC` | Its first change is planned again after a conflict, instead of attempted once | As `topology apply` does. The change must still succeed, and the faults and assertions are the same |
| `AreaDispatcher` | Some seeds have two webhooks | The same oracle |
| `MessageSinkTest` | One test also checks a crash during a deferral | The former assertions remain |
| `KafkaLagMonitorTest`, `KafkaSourceTest`, `ConflictMergeTest`, `HeapCheckTest`, `TombstoneTest`, `OwnRestoreTest`, `BacklogOutageTest`, `RuleFixture`, `OutageGrid`, `ScriptedPartition` | Signatures, extracted methods and parameters | The same values and defaults |
| `isolate` | The namespace gets an address | It removes a warning |

## Planted bugs

One of the 121 planted bugs no longer applied, because a variable had been renamed; its text is corrected. These were run with the changed workloads, and each was caught:

| Workload | Bug, and failing seeds |
|---|---|
| `outages` | `adoption_ends_outage` 4 of 20, `transit_is_not_flagged` 1 of 20. Both need `MISSING_OUTAGE` |
| `events` | All six, 15 to 20 of 20 |
| `retention` | `duplicate_of_refused_reading` 2 of 40, `found_segment_keeps_resends` 3 of 20 |
| `triggered-faults` | `cached_map_confirms` 2 of 40, `restart_is_not_fenced` 5 of 20, `move_omits_readings` 1 of 80 |
| `site-loss` | `salvage_omits_unsealed` 7 of 20 |
