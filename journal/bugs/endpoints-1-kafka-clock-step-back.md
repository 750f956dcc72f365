# endpoints-1: the Kafka source stopped reading after a step back of its wall clock

**Found by** the endpoints tester, a model.

**How it showed.** The source's clock stepped back by 1 h. It then followed neither a new leader nor an added partition. Views were stale, and the records stayed in Kafka.

**Cause.** kafka-clients measures timeouts, backoffs and the age of metadata with the wall clock, so they waited for its former value.

**Fix.** The probe's connections use `MonotonicTime`. The consumer and the admin client accept no clock, so `ClockStepDetector` wakes a blocked consumer after a step of 0.5 s or more,
and the source replaces both consumers and the admin client. Each consumer continues after the last record that it wrote, with its leader epoch. Unanswered events, replays and feed positions are kept.

**Cost.** One thread, and a reconnection after each step. The two short-lived clients, which describe the topic at the start and read a restored cluster's former offsets, are not replaced: a step during their call can delay it.

**Test.** `KafkaSourceTest.checkClockSteps`, and `connectors/endpoints_1_kafka_clock_step_back.py`, also with `--add-partition`. No test steps the clock during a replay.
