# One unknown meter stalled a site's own MQTT source during a cut

Found by the gateways tester, a model. The source stopped after about 65,400 further messages.

**Cause.** The look-up waited for the unreachable site, and every later acknowledgement waited for that message, until the broker's window was full.

**First attempt.** Acknowledgements passed a message that had waited for 2 s, which section 4.6 of MQTT 5 forbids.

**Fix.** `MqttAcknowledgements` keeps the order. It publishes a copy of such a message to the end of the session's queue, and acknowledges the original when the copy has arrived.
The copy's PUBACK would not do, because a broker with a full queue drops messages that it has acknowledged.

**Limit**, from reading. If a backlog fills the window before the copy arrives, the source pauses as in [known-86](bug-known-86-unreachable-site-pauses-source.md).

**Cost.** At most one copy per released acknowledgement. A copy that outlives its connection is saved as backfill.

**Tests.** `MqttAcknowledgementsTest` and `MqttStallTest`. `connectors/gateways_12_mqtt_unknown_meter_stalls_site.py` passes.
