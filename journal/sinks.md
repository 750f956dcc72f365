# Sinks

The rule webhook was 0.2.0's only output. Each new one had to keep the main promise in a system that knows nothing of it: a value that is cut off
must not look current, also when the sink itself is what stopped. The alternatives below were rejected by reasoning and not built.

## A Kafka record is a lease

| Option | |
|---|---|
| Write on change, with a status | A killed sink leaves `fresh` in the topic for ever |
| The same, with one heartbeat record | Few records, but each consumer must join two keys across partitions, and one that forgets is wrong |
| Expire at `stale_after_ms`, like a client's copy | A copy is up to 400 ms old when it is written, so 40,000 transformers need about 100,000 records/s, and a short pause expires them all |
| **Expire one interval later, and write once per interval** | 40,000 records/s. A value is at most 2 s old when its record expires. A running sink still writes `stale` at once |

## Events are written at least once

A transaction over a page and its cursor would remove repeats, but only for consumers that set `read_committed`. It also needs a further ACL and
three brokers by default, and a killed sink's open transaction blocks those consumers. Events have stable ids, so the cursor simply follows its page.
It has a compacted topic of its own: a group offset's metadata holds 4 KiB and expires, and a local file ties the sink to one machine.

## Finding the views

The existing list of ids needs every site, so a sink that restarted during a split would have had no transformers. `partition.views` asks each
owner alone. The list only adds views. A view is dropped when its subscription reports that every site lacks it, so a torn list does no harm.
A Kafka sink also subscribes to the keys in its topic, which gives tombstones to views that were removed while it was down.

## OPC UA nodes are not stored

40,000 transformers have 1.1M variables. The node manager creates one from its id for each request, and computes its quality then. No thread
must visit the nodes to turn them Bad. The port opens after the first listing, because a client that reconnects to an empty address space loses its monitored items.

A region links transformers, so browsing by links would skip the substations. The hierarchy replaces inputs by a lower view that has only those inputs.

## Measurements

[Performance](../docs/performance.md#sinks-and-mappings) has them. Grafana was not available, so only the dashboard's queries were run.

Mapped input first took 20.9 s of CPU for 2M CSV readings (17.5-22.0), against 8.7 s for plain input. A profile had four fifths of the reader's samples in
`DateTimeFormatter`, whose optional sections copy its state. A regular expression for the RFC 3339 forms brought it to 11.6 s (11.2-12.3), against 7.4 s.
These were local runs on a shared machine, and the two versions did not alternate.
