# A loss to retention was not logged, and a displaced MQTT source did not exit

connectors-15 and connectors-19, found by the connectors tester, a model.

**Cause.** A Kafka partition that was empty had no committed offset, so nothing showed that its first records were deleted. mosquitto 2.0.11 closes a displaced
connection without a reason, and without retained messages two sources never saw each other's marks.

**Fix.** Every partition's position is committed. On such a broker, a source that has just reconnected twice leaves one mark unacknowledged for a second,
so the broker sends it to the competitor.

**Cost.** That second delays other acknowledgements.

**Tests.** `checkEmptyPartition` of `KafkaSourceTest`, and `MqttSourceTest.aDisplacedSourceExitsWithoutRetainedMessages`. `connectors/kafka_retention_without_warning.py` and `connectors/mqtt_displaced_source_stays.py` pass.
