# The MQTT source warned of missing sequences, although none was lost

Seen once by the commands tester, a model, after a cut. Its run was not repeated; this is a cause that reproduces the symptom.

**Cause.** The first fix of [gateways-12](gateways-12-unknown-meter-stalls-source.md) acknowledged out of order. After a reconnection the broker sent the stalled message again
without its successors, and `BacklogGaps` took those for dropped.

**Fix.** Acknowledgements keep their order, so a redelivery has no gap.

**Cost.** None.

**Tests.** `MqttStallTest.acknowledgesInOrderWhileALookUpWaitsForAnUnreachableSite`. `connectors/mqtt_false_sequence_gap.py` warned before, and passes.
