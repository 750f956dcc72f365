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
