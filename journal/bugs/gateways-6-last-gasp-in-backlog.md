# Last gasps in a broker's backlog blocked a rule

Found by the gateways tester, a model. Six of ten meters sent a last gasp during a restart of the MQTT source, and a justified `shed` never came.
The commands tester, a model, found the same for Kafka after the fix of connectors-14 (commands-3).

**Cause.** A backlog is backfill, which stays held until the next current reading. A meter without supply sends none.

**Fix.** Both sources ask the application whether an event of a backlog is a known zero, and write such an event through the feed. The MQTT feed then stays
behind for 6 s, because the broker may have dropped the readings after it. The owner cannot decide this: other gateways confirm before their backfill ends.

**Cost.** Those 6 s. A source without the application on its class path warns, and behaves as before.

**Tests.** `MessageSinkTest.aLastGaspOfABacklogIsNoBackfill`. `connectors/gateways_6_delayed_last_gasp_blocks_rule.py` and `connectors/commands_3_kafka_restart_last_gasp.py` pass.
