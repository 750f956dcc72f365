# What still makes the storm stale or late

The last three storms on 120 two-core virtual servers were exact, and missed both the target of no stale read and that of a lag p99 of 400 ms.

| Run | Lag p50 | p99 | Maximum | Stale reads | Of regions |
|---|---|---|---|---|---|
| 6 | 168 ms | 807 ms | 1,487 ms | 183,889 | 151,324 |
| 7 | 157 ms | 575 ms | 1,279 ms | 94,833 | 79,530 |
| 8 | 144 ms | 571 ms | 991 ms | 17,523 | 12,424 |

## Method

Each second with a stale region read or a lag over 800 ms was compared with the servers' logs (elections, late ticks of the event loop, the steps of a topology change) and with
their CPU samples. **The figures are measured. The causes are inferred from coincidence in time**, and no run removed one to confirm it. Samples are 1 s apart, the lag's clock error
is about 80 ms, the generators' machines have no CPU samples, and the timeline names only the slowest marker of each second.

*Steal* is the CPU time that the host withheld, in cores of the server's two. A *failover* follows an owner's silence. A *handover* is planned, here because the owner was slow.
The *freeze* is the part of a change in which the moving meters' readings wait.

## Bursts of stale region reads

At least 79% of a burst's reads have the reason `feed_behind`, unless another is named.

| Run | Second | Reads | Lag, ms | Cause | Measurement |
|---|---|---|---|---|---|
| 6 | 3–5 | 75,986, 30,171 of them `input_unreachable` | 1,486 | Cold first change | It took 5.3 s, with a freeze of 1.1 s. The median server's compiler peaked at 0.40 cores, against 0.10 to 0.15 in later bursts. 8 ticks 161 to 248 ms late, 2 failovers |
| 6 | 47 | 15,332 | 605 | Power loss in a freeze | The server owned 2 partitions. A successor's tick was 226 ms late. 3 handovers, steal 0.6 to 0.7 |
| 6 | 51–53 | 39,722 | 1,057 | Generator's delay, and stalled servers | Delay 640 ms. 2 handovers, steal 1.36 and 0.85. The two are not separable |
| 6 | 64 | 50 | below 800 | Handovers | One tick 251 ms late |
| 6 | 76–78 | 16,168 | 1,150 | Power loss | A failover after 416 ms, then a freeze of 0.7 s and a handover, steal 0.78 |
| 6 | 91 | 4,066 | 1,061 | Handover, uncertain | A restarted server's tick was 1,150 ms late, after 893 ms of CPU time. Generator's delay 292 ms |
| 7 | 12–13 | 15,942, 10,348 of them `input_unreachable` | 643 | Stalled server in a freeze | Steal 1.63. Its partition and the catalog failed over after about 780 ms. The freeze took 1.9 s |
| 7 | 40–42 | 28,412 | 1,112 | Generator's delay | 643 ms, at the backlog's start. No election or late tick on any server |
| 7 | 48 | 8,396 | 979 | Stalled server | Steal 1.54, a tick 291 ms late after 27 ms of CPU time, a failover after 340 ms. 2 handovers |
| 7 | 73–74 | 26,780 | 1,159 | Handovers in a freeze | 4 handovers at the restoration's peak, steal up to 1.03. 3 ticks 178 to 253 ms late. A freeze of 1.1 s |
| 8 | 61 | 173 | 765 | Handovers | 3 at once, steal up to 0.76 |
| 8 | 86–87 | 8,169, all `topology_changing` | 701 | Handover at the activation | A partition changed its owner at 86.49 s (steal 0.78), and activated at 86.50 s, the last in its site |
| 8 | 115–116 | 4,082 | 887 | Generator's delay | 512 ms. No election or late tick on any server |

Of these 243,278 reads, the cold first change has 31%, the generator's delay 30% (13% without the burst that also had stalled servers), handovers 16%, power losses 13%, and
failovers from stalled servers 10%. Ten of the twelve power losses made no region stale. The two that did were within about a second of a freeze.

## Lags over 800 ms with no stale region

| Cause | Run: second (lag in ms) | Measurement |
|---|---|---|
| A moving meter's own reading | 6: 12 (995), 16 (911), 61 (865), 62 (863), 92 (1,037), 106 (814), 107 (867), 112 (1,075). 7: 3 (827), 7 (825), 82 (812), 92 (837), 111 (846). 8: 3 (991), 11 (901) | The slowest marker's meter moves in that change. Freezes of 0.5 to 1.4 s. Seconds 16 and 106 of run 6 also had a power loss |
| Generator's delay | 7: 6 (1,057). 8: 4 (899) | Delays of 542 and 618 ms |

Run 7's maximum, 1,279 ms in second 42, was a moving meter's reading too.

## What stands in the way, and what could be tried

None of these was tried.

| Cause | In the way | To try |
|---|---|---|
| A moving meter's lag | Its reading waits for the freeze and the new route. No freeze above took under 0.5 s, so it cannot meet 400 ms | Let the origin apply readings during the export and the import, and freeze only to send the difference |
| Generator's delay | A feed that is sent 0.5 s late is late, and the flag is right. Why the generator pauses is unknown | Sample the generators' CPU and collections, and give them more machines |
| Cold first change | The change's code runs for the first time on all servers at once. The first changes of runs 7 and 8 made no region stale | Run a change in the warm-up, or compile ahead of time. The first hides the cost that an operator's first change has |
| Handover or failover | A new owner proves nothing until every feed has confirmed or is lost, at least 0.6 s after its predecessor's last entry, and readers' proofs expire at about 0.85 s. A shorter wait would lose HTTP feeds | In a handover, pass the feeds' proof ages to the successor. Check for lost feeds at their deadline, not up to 100 ms later |
| Handover in a change | The parts of a region's sum are not in the log, so a new owner can lack one and withhold the region ([input-handover.md](input-handover.md)). That fits second 86 of run 8, which no test reproduces | Postpone a slow owner's handover from the freeze until the release. That prolongs the change by the owner's slowness |
| Stalled server | The host withheld up to 1.6 of 2 cores, which looks like a failure | Measure on dedicated cores |
