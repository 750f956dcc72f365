# The MQTT source confirmed its feed without a subscription

Found by the gateways tester, a model. After a broker restart and one lost CONNACK, no reading arrived, and the region was `fresh`.

**Cause.** The failed connection left an empty session. The next one found it present, and subscribed only to its marks.

**Fix.** Every connection subscribes to all filters in one packet, and marks follow its SUBACK. A probe before the subscription reveals an empty session:
the source warns, and its feed stays behind as after a backlog.

**Cost.** Views are stale for 6 s after a lost session.

**Tests.** `MqttBacklogTest.reconnectsOnlyOnceWithAFullWindow`. `connectors/gateways_1_mqtt_session_without_subscription.py` passes.
