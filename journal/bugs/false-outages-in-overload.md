# An overloaded cluster recorded outages of meters that had supply

**Found by** `bench storm --meters 1000000 --variant recorded` on e5257a79, on a 32-core machine whose host withheld 3.5 to 5.6 cores.

**How it showed.** Two of three runs had a lag p99 of 24 and 10 s, and a wrong record. In one, 184 meters had an outage too many: M219315 never lost supply, and had one of 38,258 ms, of which 72 ms were unknown.
That run's changes took up to 42 s. In the other, one dark meter had no end of an outage in the window. The nodes' logs were not kept, so the causes below come from the simulator, which gives the same symptom.

**Cause.** The outage was the meter's freeze. Its state waited at the destination for the rest of the change, and arrived silent. The proof of its transit feed is not logged, so a failover of the destination or a timeout loses it.
The destination then started the timeout from the writer's own proof. Before [gateways confirmed their destinations in advance](../moving-feeds.md) there was none, and the feed was lost at once. Now it had another second, in which
the first reading arrived and turned the silence before it into an outage. A meter without a feed always had that outage after a freeze of 6 s.

**Fix.**

- A frozen meter's silence timeout pauses until its release (`SourceFreezes`), whatever its feed confirms. It is held meanwhile, and not dark. A second model found that case on real processes, with plain HTTP and a paused third site.
- An imported transit feed without a proof is lost at once, and its unknown time starts at the freeze.
- A loss that ended before the recorder's first scan of a released meter was missing from `unknown_ms` and from the report. The state machine now marks it, and an arrived transformer logs it while it is frozen.

| Rejected | Reason |
|---|---|
| Restart the timeout at the release | Every move would hide the silent outages of 6 to 12 s around it |
| Wait only until the transit feed merges | A gateway that makes refused readings backfill confirms before the next reading, and a meter without a feed has no merge |
| Pause the timeout only for the log | It landed first. `outages` still listed a reporting meter without a feed, or one whose gateway makes refused readings backfill |

**A second cause.** With that fix, 12 of 700 seeds still had a false outage, which needs no move. An owner has one tick in flight, so while that waits for its commit it can log no loss of a feed. Other feeds' batches
advance the owner time meanwhile, and make the meters silent whose readings do not get through. The owner now logs a `recording_gap` for every 3 s that an entry waits, as a stall without such batches always caused.
Logging losses beside the waiting tick was rejected: they derive from the applied state, which lacks the newest feeds.

**Wrong guesses.** That a router confirmed the destination for 38 s while readings waited at a slow origin. That search found [three shorter errors](moved-meter-fresh-behind-feed.md). A first workload with only slow nodes and paths passed 70 seeds.
A storm of 120,000 meters on five shared cores finished no change, and so showed nothing.

**The storm again.** On 511e2ddc, three runs with a lag p99 of 2.1, 1.3 and 0.6 s each recorded exactly the 300,091 outages. In the third, one transformer had 120 of its 149 dark meters in `outages` after 12 s.
The paused timeout was the log's, which restarts after each loss of a feed. The list now has its own; `MovedOutageTest.aMoveAfterAShortLossOfTheFeedDoesNotDelayTheOutageList`.
Three runs of 915ee6d6 were then correct, with a lag p99 of 0.6 to 0.7 s. None of the six was as overloaded as the two that found the bug, and the one missing outage was not traced.
Three runs of 6aab210c, which has the later fixes, were correct too. The overloaded runs had 21%, 18% and 3% stale reads, and finished 15, 18 and 24 changes; 0.3.0 had 27%, 26% and 18%, and 10 to 12.

**A regression.** A model that tested the fix found that a moved meter kept the rest of its former timeout after its report interval was lowered, so its outage was unseen for up to 45 minutes.
The rest is now capped by the present timeout; `MovedOutageTest.aMovedMeterTakesItsLoweredTimeout`.

**Cost.** A silent outage is logged later by the length of its meter's freeze, with the same start, so a meter that falls silent in an interrupted move is listed only after it. Commits that take over 3 s count as unknown time. A moved meter takes about 100 bytes until its timeout has passed.

**Tests.** `MovedOutageTest.aLongFreezeIsUnknownTimeAfterAFailoverOfTheDestination` and `aLongFreezeStartsNoOutageOfAMeterWithoutAFeed`; `CapturedTransitionTest.aStallOfAllDisksIsAGapAndNoOutage`. Without the fix, 8 of the first 53 seeds of the new workload `overload` fail with `FALSE_OUTAGE`.
