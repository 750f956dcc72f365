# The checks before 0.3.1

Models wrote the fixes, and other models tested them. 5ae5e38b was the candidate. The only later change of the product lets a dispatcher restore a removed rule's shed after a takeover from a backup.

## Testers

| Round | Finds | Regressions among them | Open afterward |
|---|---|---|---|
| Three testers of fd19e1b2 | 13, and six observations on the upgrade | One observation: the upgrade changed carried values | Four in part, and the events' smaller quota |
| Three testers of the fixes | 8 | 5 | Two regressions that cost only freshness, and two other bugs |
| One tester of the second fixes | 3 | 1 | The two others |
| One tester's record of requests | None | | |

## Checks

| Check | Commit | Result |
|---|---|---|
| The 92 scripts that first showed the bugs of 0.3.0 | 5ae5e38b | 90 passed, at a load average of up to 100. Two failed in their set-up. On 79f193c2, one of those passed at once; the other failed its set-up again, because the owner changed, and then passed twice |
| 20,004 new simulated runs | 5ae5e38b | 8 failed, and all are traced: [readings](bugs/release-seeds-readings.md), and [views and rules](bugs/release-seeds-views.md). Three are faults of an oracle or workload. Five show four open bugs, one of them a wrong command |
| `verify cluster --tls --nodes-per-site 5 --seconds 900 --seed 9301`, on 22 cores | 79f193c2 | No violation in 132 faults, 7.9M readings, 14.8M reads and 2,571 commands. A disconnected view was stale within 1.7 s |
| An independent record of readings, topology changes, feeds, events, reports and commands under faults | 5ae5e38b | No bug. Four runs had violations, which the tester traced to its checkers or to saturated cores. It did not cover connectors, TLS, upgrades or limits |
| The upgrade of a loaded 0.3.0 with 300 meters on nine nodes, the restore of its backup, and its documented examples | 5ae5e38b | 138 of 138 checks passed. The TypeScript examples ran as JavaScript |
| The archive outside the checkout | 5ae5e38b | The README's quick start works. Its links into the journal are dead there |
| `bin/tieline demo` on a fresh clone with two cores of a busy machine | 79f193c2 | Ready after 67 s. Regions were often stale for the next 25 s, and briefly once after the heal |
| `mvn verify`, likewise | 5ae5e38b | Passed in 25 minutes |

One run of CI beside these checks, at a load average over 80, failed `test_backfill_of_thirty_outages`: no reading of its first request was saved.
On a starved core the test failed in the same way in four of four runs, with the result `retry`, which a node that is short of CPU may give. The test is unchanged, so it needs cores that are not saturated.
