# Feed instances, and confirmations that wait for a quorum

## The problems

**A name was the identity of a feed.** A restarted gateway vouched for values that it had never seen, and so did a second process with the same name.
Owners guessed from traffic which case they had: overlap timers for Java writers, and a sample of 512 meters for HTTP. Ten bug pages came from that,
and three wrong answers remained. The guessing took 377 lines in the engine, two messages and three kinds of generated names.

**An isolated former owner accepted confirmations** (ground-truth seed 609668). The gateway rightly confirmed a reading that only the successor had saved.
The feed time was limited to the last quorum proof, which was still later than that reading.

## Confirmations

A confirmation waits until the replica's proof is strictly later than its arrival.

| How to get that proof | Added age | Verdict |
|---|---|---|
| The next heartbeat | Up to 40 ms | Not built |
| An empty log entry | One round and a sync | Not built: idle partitions would write for every confirmation |
| A heartbeat in the next round, unless entries go out | Up to 10 ms and a round trip in the site | Chosen |

A token that is sent with a batch needs nothing more, because the batch's commit is the proof. A waiting confirmation keeps its feed from being logged as
lost, so that a slow quorum does not lose every feed. These delays are reasoned, not measured.

## Instances

The id is part of the feed's key, so the apply path is unchanged. What the first design got wrong:

- **"The adopted sources are silent by then, so they are not live."** A last gasp is a known zero behind any confirmed feed, and a source that reports only
  changes is live while silent. Adoption therefore holds each source until its next current event. The cost: after a restart, a view with many last gasps
  is degraded instead of fresh, and a gateway of change-only sources must send their state again.
- **"An instance adopts if it alone has confirmed."** That takes the sources of an instance which is only behind, and never happens for three processes of one
  name. Now the orphan must have sent nothing, not even a query, and the adopter need not be alone.
- **A new instance started as unconfirmed.** The simulator's HTTP gateway restarts behind, and so has no token to pass. Each request was a new instance with a new
  second of grace, so its views were degraded for as long as it lagged, never stale. Several of the first 40 seeds showed `UNFLAGGED_FEED_LOSS`. A new instance now
  inherits the loss of its name, and the timeout of an instance whose source it takes.

### Pipelined HTTP gateways

A gateway that posts every 200 ms with a round trip of 460 ms sends three requests without a token. It passes its newest token, so its three instances take
turns for good. Each confirms every 600 ms with a token of that age, and is lost. Three separate gateways can send the same bytes.

| Option | Verdict |
|---|---|
| One instance for requests that start within 2 s, or come from one address | Breaks the invariant for gateways that power up together, or share a proxy |
| Merge instances that write the same meters | The guessing again, and nothing for sparse meters |
| A parameter with the id | Exact, but existing gateways lack it. Waiting for the first reply does the same |
| Delay the replies of all instances but the lowest by 150 to 200 ms | Chosen. The gateway itself drops the late token, and no proof depends on it |

The first version delayed every such reply. Two pipelining gateways of one name then kept one of them stale at 460 ms, presumably because all of its instances
were delayed alike. Now a third of the replies is not delayed. In the simulator a gateway has one instance within 8 s at round trips of 210 to 550 ms, and within
20 s if every request waits for an unreachable site. A sequential gateway with a name of its own is not delayed, except for 2 s after a restart if its tokens are old.

That took 2 to 14 s at 210 ms over twelve seeds, because only a delay of over 185 ms has an effect there. Seven of eight replies are now delayed by 187 to 200 ms,
which took at most 3 s in each seed, and 6 to 11 s beside an unreachable site.

A delay can itself expire a proof: a second gateway of one name, 460 ms away, reached a feed age of 1,006 ms after 33 s. The delays were limited to 30 s by
the owner's clock, which starts again with each owner. The token now counts them, up to 32.

## Limits

- An instance asks a partition only if that had sources of its name at its start, or after a topology change, or if it writes there. So it does not adopt
  from a concurrent instance that wrote to another partition later. Those sources stay unreachable until the next restart, or until they report.
  `FeedInstanceTest.aSurvivorAdoptsFromAPartitionThatGotTheFeedAfterItsStart` is the expected failure. No fix was built: every feed would have to ask every partition periodically, for gateways that share a name against the manual's advice.
- A duplicate does not join an instance. If the reply to a first request is lost, its change-only sources are held until their next event.
- A Kafka source could keep its id, since its offsets continue the same log. That needs fencing between two processes, and was not tried.

## Tests

`FeedInstanceTest`, `FeedAdoptionTest` and `SilenceAndFeedTest.aConfirmationCountsOnlyAfterALaterQuorumProof`. The ground-truth workload has restarts, shared
names, the fault `DEPOSED_OWNER` and the check `FRESH_WITHOUT_WRITER`.

| Planted bug | Caught by |
|---|---|
| Every process has the same instance id | 9 of 25 seeds |
| An adopted value stays live | 1 of 250 seeds, as `WRONG_HELD_POWER` |
| A confirmation counts without a quorum proof | None of 300 seeds, so it is not in `.ci/check-planted-bugs` |
