# The MQTT source ran out of memory, or was blocked by one message

connectors-3 and connectors-4, found by the connectors tester, a model, and known-85. While a site was unreachable, the source exhausted its heap and hung.
A message that took over 6 s to arrive, or had an invalid property, came first on every new connection.

**Cause.** All three were in the client library, without a setting. It retained each message until all earlier ones were acknowledged, awaited a ping's answer
behind an unfinished packet, and disconnected at an invalid property.

**First attempt.** The source spoke MQTT 5 itself, against the project's rule to build on well-kept libraries.

**Fix.** It uses the Vert.x MQTT client in place of HiveMQ's. That acknowledges by packet id, so an answered message keeps no payload. It times out per read,
and does not validate a response topic. HiveMQ's client remains as the tests' publisher.

**Cost.** The keep-alive is 15 minutes, because the library awaits a ping's response for 1.5 times that, and a full inbox blocks its thread. A message above an eighth of the heap is
counted and rejected, but the library reads it whole first. Tested only against mosquitto and a scripted broker.

**Tests.** `MqttAcknowledgementsTest.releasesThePayloadOfACompleteMessageBehindAStalledOne`, `MqttStallTest.readsAMessageWhoseTransferExceedsTheSilenceTimeout`, `MqttInboxTest` and
`MqttSourceTest`. `connectors/mqtt_unacknowledged_memory.py` and `connectors/mqtt_large_message_livelock.py` pass.
