# Regression audit

## Problem

Release 0.1.0 passed its own tests with all of the defects below. Their fixes changed tests and oracles too, and many of the new
tests had never run against the release. A reviewer who wrote none of them mapped each input to its test, and read each changed
expectation from `v0.1.0` to d9e45d9c.

| Option | Result |
|---|---|
| Port each test to the release | Used for parsers, clients, Kafka and commands. Most simulator tests need types that it lacks |
| One script against both builds, with real processes | Used for HTTP, rules and MQTT. It found the elections under backfill, which no test shows |

## Inputs and tests

"Passes" is the test's result on 958539b0; the other results are from real processes of 989a1ce0.

The first audit left 34 rows unrun on 0.1.0. The 32 marked (s) now have a case in `system-tests/regressions`, which uses only public interfaces. Each case
fails on 0.1.0 as shown, and passed on a42e0da3 or 78b6945f. Three first passed on 0.1.0 too: the restart made the source silent and so raised its version,
unknown ids do not fill the router's cache, and a version falls only if the former site is unreachable when the transformer is added.

### Old values and wrong commands

| Input | Test | 0.1.0 | Now |
|---|---|---|---|
| A feed with 5% stops | `FeedStatusTest.smallLostFeedDegrades…` | `fresh` once its meters are silent (s) | Passes |
| No quorum for 20 s | `FeedStatusTest.regionIsNotFreshAfterAnOutage…`, `CurrentEventTest.backlogIsHeld…` | `fresh` with values 22 s old | At most 3.1 s; see below |
| 7.5% go dark | `HeldValueRuleTest.heldValuesDoNotCompleteAnOverload` | `shed` (s) | Passes |
| A frozen spike | `HeldValueRuleTest.aFrozenSpikeCausesNoCommand` | `shed` (s) | Passes |
| Yesterday's readings without sequences, or as backfill | `HeldValueRuleTest.oldReadingsOfSilentMeters…` (added) | `shed` | No command |
| A retained message | `MqttSourceTest.savesARetainedMessage…` | `fresh` | Saved, `degraded` |
| 2,147,483,647 W | `HeldValueRuleTest.aRepeatedNoDataValue…` (added), `CurrentEventTest.noDataValue…` | `shed` | No command |
| Backfill of a lost feed without a token | `FeedStatusTest.requestWithoutAToken…` | `fresh` (s) | Passes |
| An open Kafka transaction | `KafkaSourceTest.checkOpenTransaction` | Never behind | Passes |
| `$share`; an added Kafka partition | `MqttSourceTest.checkRefusals`, `KafkaSourceTest.checkAddedPartition` | Starts; never behind | Exit 1; passes |
| A site's disks roll back | `VersionHistoryTest.readersGetTheNewValues…` | The old values are still `fresh` 15 s after the restart (s) | Passes |
| A transformer is added again after a forced recovery | `VersionHistoryTest.transformerAddedInAnotherSite…` | The version falls from 1.9·10^15 to 2.1·10^10 (s) | Passes |
| A read at a restarted node | `VersionHistoryTest.restartedNodeAnswersNoRead…` | Version 22, then 20 (s) | Passes |
| The same, by a Java client | `VersionHistoryTest.restartedNodeGivesAJavaClient…` (added in fe40fc5c) | The lagging copy, once a read has fetched it | Passes |
| A changed `applyEvent` | `ApplicationUpgradeTest.replayByOtherCodeGetsHigherVersions` | Version 37 has two values (s) | Passes |

### Missing commands

| Input | Test | 0.1.0 | Now |
|---|---|---|---|
| A small feed posts every 2 s | `HeldValueRuleTest.aSmallFeedThatPostsSeldom…` | No `shed` in 20 s (s) | Passes |
| Last gasps after a shed | `HeldValueRuleTest.lastGaspsAfterAShed…` | No `restore` (s) | Passes |
| Dark meters beside an overload | `HeldValueRuleTest.silentMetersDoNotBlock…` | No `shed` (s) | Passes |
| Edits during a hold | `RuleContinuityTest.repeatedEditsDoNotRestartAHold` | No `shed` in 17 s, with a hold of 10 s (s) | Passes |
| A watched view moves | `RuleContinuityTest.aRuleAndItsShedStateMove…` | The move is refused (s) | Passes |

### Lost readings

| Input | Test | 0.1.0 | Now |
|---|---|---|---|
| One reading omits its sequence | `EventIdentityTest.showsCountersAfter…` | 8 readings get 200 and are not shown (s) | Passes |
| A wrapped or far-future sequence | `SequenceTrackerTest.reportsAWrappedCounter…`, `reportsReadingsAfterAFarFuture…` | 2 of each are not shown (s) | Passes |
| Counter and clock reset; a future timestamp, then a reset | `SequenceTrackerTest.reportsAResetOfCounterAndClock…`, `reportsACounterResetAfterAFuture…` | 2 of each are not shown (s) | Passes |
| 30 outages | `GapRetentionTest.savesTheBackfillOfThirtyOutages…` | 420 of 900 refused (s) | Passes |
| An outage after 16 longer ones | `GapRetentionTest.savesTheBackfillOfAnOutage…` | All 300 refused (s) | Passes |
| 5% late; a backlog without keys | `GapRetentionTest.savesTheLateFivePercent…`, `savesABacklogThatArrives…` | 21 of 90, and 799 of 1,800 refused (s) | Passes |
| `ingest` of one file twice | `IngestCommandsTest.secondIngestOfAFile…` (added) | `expired`, exit 1 | Duplicates, exit 0 |
| A null id; an unregistered source number | `TielineClientTest.refusesInvalidIds…` | `SAVED`, each | Passes |
| Source numbers above the cache limit | `IngestRouterTest.sourceNumbersHold…` | Two meters get each other's readings (s) | Passes |
| A node's clock is 120 s slow | `SlowClockTest` | `timestamp_in_future` (s) | Passes |
| Two MQTT sources with one client id | `MqttSourceTest.checkBrokerState` | Neither exits | The first exits with 1 |
| Two clusters with the default group and client id | `IngestCommandsTest.default…` (added) | Both `tieline` | Distinct and stable |
| A recreated topic | `KafkaSourceTest.checkRecreatedTopic` | 12 of 18 readings | Passes |
| 3,000 messages for a stopped MQTT source | `MqttSourceTest.checkBrokerState` | `fresh`, no warning | `degraded`; 2,000 reported missing |

### Stalls, crashes and leaks

| Input | Test | 0.1.0 | Now |
|---|---|---|---|
| A fleet without sequences | `BoundedWorkTest.noWorkFallsDue…`, `GapRetentionTest.keepsMemoryAndWorkFlatForHours`; at full size only `bench steady` | 481 iterations per reading in one cycle | At most 26 |
| Backfill beside 300,000 meters | `BoundedWorkTest.workPerEvent…`, for the cause; see below | 451 iterations per event for a backlog of 100, and 1,801 for 1,000 | 175 to 232, and 176 to 240 |
| Oversized ids | `OversizedRequestTest`, `TielineClientTest.refusesInvalidIds…` | All three nodes exit (s) | Passes |
| An actor type throws | `ApplicationUpgradeTest.exceptionStopsOnlyItsPartition` | A node exits (s) | Passes |
| A large body, or many links, on a small heap | `SmallNodeTest.aLargeBody…`, `subscriptionsBeyondTheHeap…` | `OutOfMemoryError`, each (s) | Passes |
| Idle connections | `SmallNodeTest.idleConnections…` | The node exits and blames the disk (s) | Passes |
| A Java client with many links | `LinkMemoryTest` | 114,206 of 560,000 stay stale (s) | Passes |
| A new feed after 8,191 stopped ones | `HeldSourceTest.fullTableEvictsLostFeeds…` | `owner_unreachable` | Saved |
| An MQTT backlog above the heap | `MqttInboxTest.blocksAtItsByteLimit…`, for the queue only | `OutOfMemoryError`, then hangs (s) | Passes |
| A wildcard response topic | `MqttSourceTest.savesARetainedMessage…` | Keeps reconnecting | Exit 1 with the cause |
| An old route into a cut site | `RequestIngestTest.aMovedMeterIsSaved…` | `retry` (s) | Passes |
| A first read across a cut | `FallbackRowTest` | 503 (s) | Passes |
| A Java client's token is revoked | `SecureClusterTest.revocationFailsAJavaClientsCalls` | No result in 15 s, no log | An exception and a warning |
| File modes | `FileDiskTest.existingAndNewFiles…` | `drwxr-xr-x`, `-rw-r--r--` (s) | Passes |
| Python's and TypeScript's token | `test_transport.py`, `transport.test.js` | 7 of 8 and 4 of 4 fail | All pass |

### Saved files and small defects

| Input | Test | 0.1.0 | Now |
|---|---|---|---|
| Units in headers | `CsvTableTest.namesEveryIgnoredColumn`, `EventReaderTest.readsNamesWithUnits…` | Voltage null | Read; `ignored_columns` |
| Quoted line breaks; metadata above the header | `CsvTableTest.readsEveryDialectAlike` | 4 of 5 new cases fail | Saved |
| `1.23456E+13`; ids that look alike | `TopologyReaderTest` | One transformer; 9 cases fail | Exit 1 with the cause |
| A permanent refusal of `rules apply` | `RuleContinuityTest.aPermanentRefusal…` | Retried for 23 s (s) | Passes |
| A viewer's `topology apply` | `SecureClusterTest.anAdministrativeCommand…` | Still waiting at 45 s | Exit 1 with the role |
| Python: 502, failover, a list of URLs | `test_transport.py` | Fail | Pass |
| A webhook's private CA | `SecureClusterTest.aRuleTrustsItsPrivateAuthority…` | Unknown key | Delivered |
| `Retry-After: 30` | `RuleTest.retryAfterDelays…` | 59 requests in about 15 s | 1 |
| MQTT: a refused reconnect, a shortened expiry | `IngestCommandsTest.mqttSourceLogs…` (added) | Neither is logged | Both are |
| An unresolved listen name | `ServerConfigurationTest.anUnresolvedListenName…` | Exit 2 (s) | Passes |
| A proxy replaces `Host`, with `http_host_names` set | `SmallNodeTest.aProxyThatReplacesHost…` | 403, also through nginx 1.22.1 (s) | 101 |
| The documented package of `Credentials` | None | Not runnable | Was wrong after the module split; corrected |

Two stalls have work as their cause, which a test cannot time reliably. `BoundedWorkTest` loads the sequence package with a counter on each
backward branch instead. That needs no hook in the product, so the same test ran on 0.1.0's tracker. It does not count `System.arraycopy`.

## Runs at full size

All on one machine with 8 cores, once each unless stated.

**No quorum.** The three nodes of a site with 24,000 meters were cut from each other for 20 s. The gateway then sent its backlog in order.
Meters report every 2 s.

| Gateway | 0.1.0: oldest values read as `fresh` | Now | Now `fresh` after the heal |
|---|---|---|---|
| Feed | 21.9 s | 2.2 s | 9.2 s |
| Plain HTTP | 21.2 s | 3.1 s | 9.1 s |

**SimBench.** Both versions reproduce all 417 expected sums of its 32,511 meters.

**Backfill.** Three nodes took 150,000 readings/s without sequences from 300,000 meters, and old readings for 3,000 of them.

| Build | Backfill | Elections during it | Stale reads |
|---|---|---|---|
| 989a1ce0, beside another cluster | `ingest` of 3M readings, twice, unthrottled | 4 | 12 of 266 |
| 989a1ce0 | The same | 4; busy owners were taken for slow | 0 of 281 |
| eab1e2a4 | The same | 0 | 0 of 282 |
| eab1e2a4, two runs | 70,000/s over HTTP for 30 s | 2 in each: one change of owner, and its return | 0 of 586 |

So those builds missed the goal of no election; [later runs](follower-stalls.md) met it. Those two runs also had 2 and 4 elections between the cluster's start and the
backfill. Release 0.1.0 has no comparable run, because its `load` lacks `--sequences`. Without live load it had no election at 70,000/s. With the two ingests it had 10,
115 of 285 reads were stale, and the second was unfinished after 45 s.

## Changed expectations

| Change | Verdict |
|---|---|
| A lost feed's views stay stale; held meters leave the voltages; `feed_age_ms` carries a feed's proof | Follow from the new rules, and are as strict or stricter |
| Commands may rest on a `degraded` view (`CommandChecker`, `CommandCheck`) | Required by P7. `RuleTruth` and `HoldCheck` check the held share and sums |
| `ViewHistory.checkVoltages` | Exact without held meters, and now bounds the cases that it skipped. It trusts the held count, which the ground truth checks |
| `MeterHistory.isInFeedProof` | Narrower than before. What remains excuses a real defect: a meter that a move has frozen |
| `TopologyChangeTest`: a cut feed's view is stale; a watched view moves | Correct, with exact counts added. `RuleContinuityTest` covers the move |
| `max_rating_factor=0` in two workloads | Needed, since their powers are encodings. Other tests use the default |
| Five replicas, spares, and 15 s for groups to grow; the frame limit for subscriptions; the module rules | Follow from the changed design |
| `PartitionPropertyTest` compared a subset of the fields | **Weaker; tightened** to whole rows. A transformer without any reading can have no `outage_detection_unix_ms` |
| `ContentCheck` accepted `feed_behind` at any feed age | **Weaker; tightened** in eab1e2a4 |
| The rollback test for rules gained 2 s of downtime after a second `shed` | Plausible: the other site's values alone justified it. **Added** a restart without downtime and without those values, which passes |
| The verifier's four false alarms in eab1e2a4 | Correct, except for a tolerance for two small feeds that total at most 10%; **tightened** in d9e45d9c |
| Ground truth: confirmation, 14 s of settling, expired repeats, joining a feed, a first confirmation, a race with backfill | Correct. None admits an old value as current |
| Ground truth: resets with a stopped, coarse or stepped clock are not generated; a delay equal to a clock's lead may conflict | These exempt real losses, so passing seeds say nothing about them |

The rewritten `SequenceTrackerTest` and the console's tests were not compared with their predecessors line by line.

## Wrong results that remain

The manual describes each, and `docs/guarantees.md` now names them. They were reproduced on 989a1ce0 with default settings and a hold of 1 s.

| Input | Result |
|---|---|
| Yesterday's numbered readings at their original pace, not sent as backfill | `shed` within 4 s for a meter's first readings, otherwise within 14 s. None at ten times the pace |
| A counter reset with a clock that counts from boot, or is stopped | 200, duplicate; the meter is `degraded` and keeps its old value |
| 65,535 W under 250 kVA | `shed` |
