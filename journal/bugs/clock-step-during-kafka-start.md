# A step back of the wall clock could delay a Kafka source's start

**Found by** a model, by reading. It was not reproduced with a real clock.

**Cause.** Kafka's clients time their requests by the wall clock. The source replaces its long-lived clients after a step back, but not the two temporary ones of `describeTopic` and `readGroupOffsets`.

**Fix.** Each has a `ClockStepDetector`. The first repeats its request with a new client, and the second returns to the source's loop, which repeats it.

**Test.** `KafkaClientsTest`, which steps the detector's clock while a broker does not answer.
