# One unknown meter stalled a site's own MQTT source during a cut

Found by the gateways tester, a model. The source stopped after about 65,400 further messages.

**Cause.** The look-up waited for the unreachable site, and every later acknowledgement waited for that message, until the broker's window was full.

**First attempt.** Acknowledgements passed a message that had waited for 2 s, which section 4.6 of MQTT 5 forbids.

**Second attempt.** A copy of the message went to the end of the same session's queue. It could not arrive once a backlog had filled the window.

**Fix.** `MqttAcknowledgements` keeps the order, and the stalled events go to a second session, as in [known-86](known-86-unreachable-site-pauses-source.md), which has the cost.

**Tests.** `MqttDeferralTest.savesABacklogThatFillsTheWindowBehindAStalledMessage`, `MqttAcknowledgementsTest` and `MqttStallTest`. `connectors/gateways_12_mqtt_unknown_meter_stalls_site.py` passes.
