# A broker's size limit refused the deferred batches

A lead of the brokers tester, a model, which a developer reproduced. With mosquitto's `message_size_limit 16384` and one paused site, the MQTT source paused for every site.
Nothing was lost: it acknowledges a message only after the batches have arrived, and saved all 2,100,000 readings after the pause.

**Cause.** mosquitto does not announce that limit. It refuses a larger message with a reason code that MQTT does not allow in a PUBACK. The client threw, and the source waited for the batch.

**Fix.** `MqttDeferralSession` warns, reconnects, and publishes batches of half the size.

**Cost.** About a second per halving, once per process. Smaller batches hold fewer readings in the session's window.

**Tests.** `MqttDeferralTest.reducesItsBatchesToAnUnannouncedSizeLimit`. `connectors/known_86_unreachable_site_pauses_source.py --mqtt --size-limit`.
