# Tests changed for the storm

**Problem.** The work on the storm changed existing tests, fixtures and the simulator. A second reader compared each change from f58794b3 to b66b0050 with the former version.
This was a reading of the differences. Only the one bug named below was planted. The reader wrote two of the changes: the first in `StalledChangeTest`, and that in `LoopTaskWorkTest`.

No test was deleted or disabled, no passing test became an expected failure, and no oracle's bound was widened.

## Expectations that changed with the product

| Test | Change | Verdict |
|---|---|---|
| `FeedTest.asksAPartitionAgainOnlyAfterItHasGainedSources` | A feed asked every partition after any change of its site. It now asks those whose handle count has changed | Weaker alone: its scripted map supplies the count, and no test required the planner to raise it. The new `HandleCountTest` does, and fails if a source that returns to its former handle leaves the count equal |
| `IngestRouterTest.pacesBackfillByTheOwnersIdleTime` | At 90% other load, 40,000 to 55,000 readings/s instead of 100,000 to 130,000 | A lower floor, intended and documented. A new row keeps the former limits at 70% |
| `RuleContinuityTest.aNewCommandFollowsAShedThatARollbackLoses` | A dispatcher ends the lost shed, instead of the rule | The former expectation was [a bug](bugs/low-value-ends-lost-manual-shed.md). All former assertions remain |
| `PartitionReplayTest` | Unknown meters are replayed after a probe has found them | The same ranges |
| `HistoryTransferTest`, `brokers_1_kafka_replay_of_rejected_records.py` | They pass `acceptExpiry()` and `--yes` | The same assertions. `SiteMoveQuotaTest` checks the takeover's refusal |

## As strict, or stricter

| Change | Reason |
|---|---|
| `StalledChangeTest` copies `linkChanges`, and blocks site c once it is locked | Stage and prepare are now one request. It still requires the change to be open after 15 s |
| `FeedTest.confirmsSoonAfterAnOriginHasFinishedAReconciliationLast` | The test sends the one query that a map update used to cause |
| `LoopTaskWorkTest` | The phase `split` must now pass |
| `SLOW_NODE` denies a node its cores in a quarter of the cases | It has the same exemptions as a slow network, and `RequestWriter` treats a stall as a pause. Slow networks are drawn a quarter less often, and those seeds replay differently |
| `SimulatedDisk`, `SimulatedJobQueue` | Jobs may have several steps, and exports keep the latency of searches |
| `bench storm` | The same reads count as stale, and the maxima are still reported. Percentiles and causes are new |
| `.ci/check-planted-bugs` | Two bugs are planted at the same calls, which have moved or gained an argument |
| `known-issues.txt` | `closed_writer_survives_move.py` must now pass |
| Other fixtures and signatures | The defaults equal the former behavior |

Three new expected failures, in `ForcedRecoveryTest`, `FormerEpochTest` and `RestartedSiteRuleTest`, reproduce known issues that had no test.
