# Unconfirmed leads

The testers, all models, saw these once or read them in the code. None has a script, and later fixes may have removed some.

| Tester | Evidence | Lead |
|---|---|---|
| brokers | One run | The MQTT source fails with an Ed25519 key, a `localhost` that is only IPv6, or mosquitto's `mount_point`, as a99bac65 does |
| ledger | One run | The error for ids that look alike names no line. |
| endpoints | One run | With two nodes of three dead, the survivor exports no `tieline_pinned_*` series, and answers 503 for its own region |

Failures that the developers, also models, saw and did not trace:

- `verify cluster` on shared cores reported 202 `SLOW_REPLY` and 156 `SLOW_HEAL` on 34799a18, and `FALSE_STALE` in another run at a load average of 60.
- A full `bench backfill` on 8 cores ended with too low a `reading_count`. Its generator did not resend `OVERLOADED` readings; it now does, and [a twentieth of that size is correct](bugs/low-count-after-backfill.md).

No reproduction or fix was tried for the open cases of [feed instances](feed-instances.md).

From the developers' reading:

- A step of the median clock during a failover of over 3 s makes the meters silent until they report.
- A reading that a source's full buffer has refused can still reach a meter that was added again.
- With two sites down, deferred readings can wait for both, and so can a Kafka partition's passes. No fix was tried; [one is sketched](withholding-brokers.md) for MQTT.
- After an application's rollback, a merge of conflicting topology changes and the sources' detection of known zeros use a refused setting's default.

## Checked in the simulator

| Lead | Result |
|---|---|
| Emptying a force-recovered node left no loss report | Reproduced and [fixed](bugs/emptied-recovery-without-loss-report.md) |
| `data_lost` after two takeovers during a move, with exact counts | Not reproduced. 48 runs moved a meter between sites, destroyed one site 0.15 to 9 s after the start of the move, and a second one 1.5 to 12 s after the first takeover, in both orders. None reported a loss, and the replay made every count exact. Two sites were never lost at once |
| In a readdressed cluster, `add-node` timed out through the site of an empty disk, and succeeded through another | With one empty disk, a command that named every node succeeded through either site in 12 of 12 runs. With one command per site, the first always timed out, since its standby was unreachable. The second did if its `--url` was in the site that it named: no process then knows both sites' new addresses, so no fix is possible. Naming every node, as the manual asks, ends that wait: `AddressChangeTest.namingEveryNodeJoinsSitesThatRecordedTheirAddressesSeparately` |
| `take-over-site` commits onto a host whose application lacks an appended field | Reproduced, and kept. The command fails at its timeout, and names the fields. The host's own site keeps serving, and a rolling upgrade starts the partition with all its data: `ApplicationUpgradeTest.aTakeoverOntoNodesWithoutAnAppendedFieldResumesAfterTheirUpgrade`. The former code cannot hold that state, so a refusal would need the same upgrade, and would also keep down the partitions that never activated the field |
| A merge of conflicting topology changes lets a re-added meter keep its former state, because `ConflictMerger` passes no `replacedActors` | Reproduced, and open; no fix was tried. Site a removed a meter, added it again, moved a transformer to site c, and was taken over from an earlier backup. After a conflicting change and the merge, the meter had its former value and 21 readings in the three runs that added it to its own transformer or to another of site a that stayed there. It had none in two runs in which it ended in site c, and in one without the conflicting change. `ConflictMergeTest.aMeterThatALostChangeAddedAgainStartsEmpty` is an expected failure |

## Checked with real processes

`MessageSink.advanceFeed` confirms the feed past backfill that has stalled for 6 s, on the assumption that its meters are silent by then. A slow meter is not. Reproduced, and open; no fix was tried.

A `MessageSink` with the default timeout wrote 5 W for each of two meters, and the cluster's `silent_after_ms` was raised to 600 s to stand for a long report interval.
Their site's only node was paused, and the sink wrote a backlog of about 200,000 readings of one meter, followed by 9,000 W of the other.

| Pause after the backlog | Runs | The transformer after the pause |
|---|---|---|
| 8 s | 2 | For 1.0 s it was degraded, not stale, with the former 5 W live. Only the other meter's value was held |
| 2 s | 2 | Stale until the 9,000 W had arrived |

There is no test, because the result depends on a race between the feed and the backfill, and the sink needs real processes.

## From the work on the storm

- On a machine with a load average near 100, one `bench steady` still had unacknowledged readings 120 s after its load had ended. Three runs on idle cores were correct.
- On the same machine, one `verify cluster --tls` never became fresh: 37 of a substation's 120 meters were silent, although all their readings were counted. A repeat passed.
  By reading, that is the [documented probation](../docs/event-identity.md): 32% of the verifier's meters, or 39 of 120, have a clock that is over 6 s fast. If the first reading of such a meter is late, the next ones seem early, and it is held until its delay has varied by at most 2 s for 30 s.
- A `bench crash` before these changes logged one leaked Netty buffer of `SocketConnection.createOutbound`, in the client.
- `CheckpointClient` and `RegisterExchange` still wait for the timeout of a cached owner that is dead.
- A standby's simulated lag after a cut of 3.5 s reaches 14.8 s, against its limit of 15.
- On a busy machine, a new cluster twice failed the set-up of a test in `test_ingest.py`. In the run that was read, the first reading of another site's meter got `retry`, and that set-up now resends it. Searching the writer's own site first may have made this likelier.

## From the testers after the storm

Seen once, or read in the code:

- A resend of a boot-relative reading beside a lost segment split one outage in two, and so did `acknowledge-loss`.
- One restarted gateway was slow to adopt a moved meter.
- With kills and a split, 99 meters had an extra outage, and a follower got `gap` three times after two kills. The writer of that run had blocked for over 6 s. A meter that was added again kept its old events below its former region.
- With HiveMQ, a PUBACK that arrives while no delivered batch is unacknowledged may never be evaluated again.

## From the testers of 0.3.1

- Followers got `gap` six to eight times during graceful rolling restarts, although they missed no event. fd19e1b2 does that too.
- During a move beside a `cluster set`, a new reading can count as `duplicate_count` in its reply. It is stored and counted once.
- An isolated site that was rolled back logs outages of meters that have left it, and one of them never ended.
- By reading: a view gets two rules if it moves while its first ancestor's set is outdated, and again while the second one's owner is unreachable.
- By reading: if no archive shows a lost move, `topology apply` ends the outages of the duplicates, and their earlier events no longer follow the move.
- A paused node's process disappeared once, in a run with HiveMQ on an experimental build.
- A merge does not discard the state of a meter that a lost change has added again. Passing it as a replaced actor would also discard the readings that the surviving history has acknowledged since, so that was not built.
- No tester ran the limits on exports and imports, a drain's heap check, or overload with a heap of 1 GiB or more.
