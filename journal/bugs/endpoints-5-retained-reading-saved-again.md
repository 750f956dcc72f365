# A restarted MQTT source saved a retained reading in a re-added meter

Found by the endpoints tester, a model. The meter showed its former device's reading, and rejected the new device's.

**Cause.** Each process asked for the retained messages on its first connection, although the session had already delivered them.

**Fix.** The source asks for them only if the session lacks the subscription.

**Limit.** After a lost session, or with a new topic filter, a retained message has no date. It may be the former device's last or the new device's first, so the source saves it.
`UndatedReadingTest` is an expected failure for that case.

**Cost.** A restart no longer recovers a retained reading that the broker dropped from a full queue, or that had QoS 0.

**Tests.** `MqttSourceTest.aRestartDoesNotWriteARetainedMessageIntoAReaddedMeter`. `connectors/endpoints_5_mqtt_retained_into_readded_meter.py`.
