# `auto.offset.reset=latest` skipped records

Suspected by the connectors tester and reproduced by the gateways tester, both models. A partition without an offset lost what arrived during a restart.

**Cause.** `--kafka-config` could override the source's `none`.

**Fix.** The source always sets it, and resets positions itself with a warning. The replay's consumer, which skipped deleted records silently, does the same.

**Cost.** To skip a backlog, set the group's offsets with Kafka's tools.

**Tests.** `SourceOptionsTest.noPropertyLetsTheKafkaConsumerSkipRecords`. `connectors/gateways_5_kafka_offset_reset_latest.py` passes.
