# The only MQTT source exited as displaced

Found by the endpoints tester, a model. The source's predecessor had started with a clock that was an hour ahead. The broker crashed, and restored that process's retained mark.

**Cause.** Process ids come from wall clocks, and one mark with a higher id counted as a successor.

**Fix.** `DisplacementDetector` also requires that the other process has published a newer mark between two connections. Clocks now only choose which of two running processes exits.

**Cost.** If the broker gives no reason for a disconnection, a displaced source reconnects once more before it exits.

**Tests.** `MqttMarksTest`. `connectors/endpoints_4_mqtt_clock_orders_processes.py`.
