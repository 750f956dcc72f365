# Feeds

## Problem

A gateway that is cut off or behind must make its views stale, and a healthy one must not. A heartbeat proves only that the
gateway runs. The token echo proves that it is not behind, if every place where an event can wait is covered: the
application, the client's staging buffer, the look-up of its source, and the partition's queue.

## Decisions

- **Two steps per token.** A watermark first says that all which the gateway had is in the router; then the events from
  before that moment must be answered. One step would not do: an event can be written later than it was received.
- **Ask all partitions at the start.** A restarted gateway does not know what it wrote. Confirming everywhere for ever would
  connect each gateway to every node, so owners say whether they have the feed and the others are dropped.
- **HTTP state is in the token**, so any node can take the next request. Tokens are fetched just before the reply. At first
  they were fetched once, 400 ms before the deadline of a request that waits for a cut site; now they are renewed.
- **Kafka lag comes from asking for end offsets.** The consumer's cached lag stays at zero when the broker is unreachable.
- **No consumer group rebalancing.** The former reader would go on confirming meters whose new reader is behind.
- **MQTT sends marks through its own session**, because the protocol has no lag.

## A bug that the checker found

An event whose source is not located yet could belong to any partition. Holding back all of them would make a gateway's own
site stale for a whole cut. The first rule let such an event go once its look-up had ended as unreachable, for partitions that
had answered without a stall since. A random-fault test, which asserts at each confirmation that no older event is unanswered,
broke that at seed 14: a failed look-up does not show that a partition which answers now lacks the source. The directory
now reports each site that denies having the id, and an event holds back exactly the other sites.

## Measured

| | Highest age |
|---|---|
| Java feed, simulator, own site; across 80 ms | under 170 ms; under 350 ms |
| Java feed, real processes, transformer read by a client | 150-250 ms |
| HTTP feed, a request 250 ms after each reply, rotating over three nodes | 709 ms; stale 700 ms after the last request |

## The age at a change of owner

About 1 simulated seed in 100,000 found an HTTP feed's view stale without a fault. Earlier fixes had about halved that, and
a failure is too rare to compare versions by. A temporary scenario therefore had two or three sites 72 to 80 ms apart, slow
disks, an HTTP feed in each site and only planned operations, and reported each seed's highest age that no fault excused.
Traces of the highest showed five causes:

1. **Links left a working upstream.** A former owner reports an empty path for some 50 ms, and forwards afterward. Its
   subscribers switched to relays that had not yet heard, which closed the only channel across the sites. Dialling, probing
   and subscribing again took four round trips. For 200 ms, a responsive upstream is now left only for the owner itself.
2. **A token was confirmed a round trip after its batch.** It now travels with the batch, if that is the request's only one
   for the partition and no source that could be there is being located. The owner confirms it when it applies the batch.
3. **The next token took another round trip, and so did the search for the new owner,** at every node that the gateway
   posted to. The token now comes with the acknowledgement, and the route follows the former owner's hint while it searches.
4. **An owner that the map listed only as a relay was held down for 400 ms,** during a move of replicas.
5. **A drain moved a partition again 165 ms after a transfer.** A new owner now keeps it for 1.5 s in a drain too.

| Fixes | Seeds | From 850 ms | From 900 ms | Stale | Highest |
|---|---|---|---|---|---|
| None | 12,000 | 47 | 16 | 4 | 1,041 ms |
| 1 | 12,000 | 38 | 13 | 2 | 1,041 ms |
| 1 and 2 | 12,000 | 17 | 8 | 1 | 1,031 ms |
| 1 to 4 | 12,000 | 10 | 2 | 0 | 976 ms, from cause 5 |
| 1 to 4, other seeds | 28,000 | 22 | 2 | 0 | 928 ms |

The first guess was that the links' search for the owner was the whole cause; alone it changed little. `FeedTest`,
`LinkFaultTest` and `MembershipTest` have a test for each cause. The age is still a sum of delays: two request intervals, up to
three crossings, and a node's first dial and look-up. Letting the gateway state how long it has held its token would remove
one interval. That changes the HTTP interface and helps no gateway that omits it, so it was not built.

## A feed that regains a source

Ground-truth seed 13202820 counted a meter as unreachable behind a healthy gateway. The feed had lost its last source and so stopped confirming. It
regained one 0.9 s later, and the leftover proof expired at once. A proof without sources is now discarded at 30% of the staleness timeout. It cannot be
discarded at once, because a new feed's confirmation may precede its first batch.
