# An MQTT source that started behind a backlog lost readings, or stopped for every site

**Found by** the connectors tester, a model, in three forms.

**How it showed.**

- With a backlog of 60,000 messages, a meter that was added later had 41 and 55 of its 600 readings. The source had logged the loss and acknowledged the messages.
- With 78 MB of messages for a paused site, the source saved nothing for the healthy site until the other returned.
- A site returned while the broker was down for 8 s. All 100 deferred readings of an unknown meter were deleted.

**Cause.** The sessions for deferred readings and for unknown meters started at the main session's SUBACK, which the broker sends after the backlog's first window.
A full inbox never reads that packet, and only a deferral can empty it. The unknown meters' timeout of 3 s took a session that had not started, or had no broker, for one that the broker refuses.

**Fix.** The first message starts the sessions too, since it proves the subscription. Starting at the CONNACK was rejected: the test for a broker that gives both connections one session needs that subscription.
The timeout no longer runs while a request of those sessions has no reply or the main session is disconnected, so a slow broker or a stalled source loses nothing either. A first connection without a reply for 10 s counts as refused.

**Tests.** `MqttStallTest.opensTheSecondSessionWhileABacklogPrecedesTheSubAck` and `UnknownBatchesTest.aBrokerThatRepliesLateLosesNothing`.
`connectors/mqtt_backlog_discards_unknown_meters.py` and `connectors/mqtt_backlog_during_outage_stalls_source.py` run on real processes, and CI runs `connectors/mqtt_broker_restart_discards_unknown_meters.py`.
