# Confirming only what an MQTT broker cannot have dropped

**Problem.** mosquitto and HiveMQ drop a connected session's messages above 1,000 queued ones, and tell nobody. Marks behind the dropped
messages still came back, so the feed confirmed them. After a burst of 10,000 readings a view was `fresh` at five times the true power.

**Invariant.** An MQTT feed confirms a mark only if the broker cannot have dropped a message before it. `QueueDepthBound` has the argument.

| Option | Result |
|---|---|
| Detect skipped sequences | Half the meters have none, and a gap shows only at the meter's next reading |
| Detect skipped packet ids | The protocol does not make them consecutive, and a broker that drops before sending has assigned none. Not built |
| Count the messages of two successive intervals between marks | Omits unacknowledged messages, which a broker may count toward its limit. They wait for up to 2 s while a site is unreachable. Not built |
| **Messages received, minus those acknowledged before the last returned mark was published** | Chosen. It holds whether or not the broker counts messages in flight |
| Confirm a mark only when the next one has come back too, with marks every 40 ms | Built for brokers that drop their oldest message, and removed: the model test refuted it. Messages behind the second mark can displace those between the two, and so on for any number of marks. No count is exact for such a broker. The bound reaches the limit once its queue drains, and a lost mark now counts as a full queue |
| Raise the limit to a depth that the broker has delivered | Unsound, so not built. The count includes what socket buffers hold, which depends on the message size, and a burst that was cut off looks like one that was delivered |

`QueueDepthBoundTest` runs the bound against four model brokers. `mqtt_queue_limit.py` runs it against mosquitto and HiveMQ with their defaults.

**Cost.** The bound is pessimistic for mosquitto, whose limit does not include messages that it has sent. A source with about 1,000 unacknowledged messages
must declare its broker's limit, or its views are stale. Deferral now also starts early at a quarter of that limit, so that an unreachable site reaches it later.

**A corrupt Kafka batch** is the same kind of loss, and takes the same path, `MessageSink.reportPossibleLoss`. Pausing its partition instead would lose nothing,
but the source has one feed, so every view would stay stale until an operator acted.

**Metrics.** A source has no HTTP port, and one more port would need its own TLS and tokens. It sends its counts to a node instead.
