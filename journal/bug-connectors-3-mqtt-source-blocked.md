# The MQTT source ran out of memory, or was blocked by one message

connectors-3 and connectors-4, found by the connectors tester, a model, and known-85. While a site was unreachable, the source exhausted its heap and hung.
A message that took over 6 s to arrive, or had an invalid property, came first on every new connection.

**Cause.** All three were in the client library, without a setting. It retained each message until all earlier ones were acknowledged, awaited a ping's answer
behind an unfinished packet, and disconnected at an invalid property.

**Fix.** The source speaks the subscriber's part of MQTT 5 itself (`MqttCodec`, `MqttConnection`, `MqttSession`). It keeps only the packet id of an answered
message, times out per read, keeps pinging while it waits for memory, and skips properties. The workarounds for the library's window are gone.
The library remains as the tests' publisher.

**Cost.** Own protocol code, tested only against mosquitto. A message above an eighth of the heap is counted and rejected. Readings that the cluster rejects,
QoS 0, a full broker queue and Kafka's retention still lose readings, as documented.

**Tests.** `MqttInboxTest`, `MqttBacklogTest` and `MqttSourceTest`. `connectors/mqtt_unacknowledged_memory.py` and `connectors/mqtt_large_message_livelock.py` pass.
