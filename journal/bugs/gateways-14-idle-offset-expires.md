# The offset of an idle partition expired under a running source

Found by the gateways tester, a model. Another source then saw no reader for that partition, and its views turned stale.

**Cause.** An unchanged offset was never committed again.

**Fix.** It is committed every 20 s.

**Cost.** That request.

**Tests.** `checkExpiredOffset` of `KafkaSourceTest`. `connectors/gateways_14_kafka_idle_offset_expires.py` passes.
