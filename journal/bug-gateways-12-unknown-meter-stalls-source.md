# One unknown meter stalled a site's own MQTT source during a cut

Found by the gateways tester, a model. The source stopped after about 65,400 further messages.

**Cause.** The look-up waited for the unreachable site, and every later acknowledgement waited for that message, until the broker's window was full.

**Fix.** `MqttAcknowledgements` passes a message that has waited for 2 s. It keeps the order among equal packet ids, in case a broker reuses one that is in flight.

**Cost.** MQTT demands the order of arrival. A broker that enforces it disconnects the source until the site returns, and loses nothing.

**Tests.** `MqttAcknowledgementsTest`. `connectors/gateways_12_mqtt_unknown_meter_stalls_site.py` passes.
