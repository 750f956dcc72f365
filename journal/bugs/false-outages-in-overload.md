# An overloaded cluster recorded outages of meters that had supply

**Found by** `bench storm --meters 1000000 --variant recorded` on e5257a79, on a 32-core machine whose host withheld 3.5 to 5.6 cores.

**How it showed.** Two of three runs had a lag p99 of 24 and 10 s, and a wrong record. In one, 184 meters had an outage too many: M219315 never lost supply, and had one of 38,258 ms, of which 72 ms were unknown.
That run's changes took up to 42 s. In the other, one dark meter had no end of an outage in the window. The nodes' logs were not kept, so the causes below come from the simulator, which gives the same symptom.

**Cause.** The outage was the meter's freeze. Its state waited at the destination for the rest of the change, and arrived silent. The proof of its transit feed is not logged, so a failover of the destination or a timeout loses it.
The destination then started the timeout from the writer's own proof. Before [gateways confirmed their destinations in advance](../moving-feeds.md) there was none, and the feed was lost at once. Now it had another second, in which
the first reading arrived and turned the silence before it into an outage. A meter without a feed always had that outage after a freeze of 6 s.

**Fix.**

- A frozen meter's silence timeout pauses until its release (`SourceFreezes`), whatever its feed confirms.
- An imported transit feed without a proof is lost at once, and its unknown time starts at the freeze.
- A loss that ended before the recorder's first scan of a released meter was missing from `unknown_ms` and from the report. The state machine now marks it, and an arrived transformer logs it while it is frozen.

| Rejected | Reason |
|---|---|
| Restart the timeout at the release | Every move would hide the silent outages of 6 to 12 s around it |
| Wait only until the transit feed merges | A gateway that makes refused readings backfill confirms before the next reading, and a meter without a feed has no merge |
| Keep a frozen meter out of `outages` too | An interrupted move can last for hours, and would hide a real outage |

**Wrong guesses.** That a router confirmed the destination for 38 s while readings waited at a slow origin. That search found [three shorter errors](moved-meter-fresh-behind-feed.md). A first workload with only slow nodes and paths passed 70 seeds.
A storm of 120,000 meters on five shared cores finished no change, and so showed nothing.

**Cost.** A silent outage is logged later by the length of its meter's freeze, with the same start. A moved meter takes about 100 bytes until its timeout has passed.

**Tests.** `MovedOutageTest.aLongFreezeIsUnknownTimeAfterAFailoverOfTheDestination` and `aLongFreezeStartsNoOutageOfAMeterWithoutAFeed`. Without the fix, 8 of the first 53 seeds of the new workload `overload` fail with `FALSE_OUTAGE`.
