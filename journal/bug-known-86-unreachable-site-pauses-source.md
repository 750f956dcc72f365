# One unreachable site paused a whole source

Documented earlier by a developer, a model. Once the client's buffer refused that site's readings, the source stopped reading, and the near side turned stale.

**Cause.** Refused events had to stay in memory.

**Fix.** For Kafka, `RefusedEvents` keeps each meter's newest current event, and `PartitionReplay` reads the others again as backfill. The committed offset waits for them.

**Open.** An MQTT broker cannot deliver a message again once it is acknowledged, and stops at 65,534 that are not. That source would need a queue on disk, so it still pauses.

**Cost.** The second read also sends some of the other sites' readings, as duplicates.

**Tests.** `RefusedEventsTest` and `PartitionReplayTest`. `connectors/known_86_unreachable_site_pauses_source.py` has 20 of 20 fresh reads, against none before, and exact
counts, also with `--restart`. With `--mqtt` it is expected to fail.
