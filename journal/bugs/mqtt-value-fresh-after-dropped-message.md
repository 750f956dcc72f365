# A slow meter's old value was fresh after the broker dropped its next message

Found by the connectors tester. The MQTT source was disconnected for 11 s, while a meter with a report interval of 900 s published 9,000 W. That message expired at the broker,
or mosquitto was killed and returned from an older database. After the reconnection the transformer was fresh with the former 100 W.

**Cause.** The source kept its feed instance whenever the session was present, its probe returned and the queue was below its limit. Neither loss changes any of those.

**Options.**

| Option | Result |
|---|---|
| A new instance after every reconnection | Safe, but a reset connection holds each slow meter for up to its interval |
| A new instance only once a message with an expiry has been seen | The dropped message can be the first with one, as in the tester's case |
| A probe with an expiry of 1 s | Shows no more than the time between two marks does |
| An unacknowledged mark that the broker must send again | Acknowledgements are in order, so it holds back all others, and stops HiveMQ's session |
| The time between marks, and a retained mark | Chosen |

**Fix.** `MqttContinuity` keeps the instance only if under a second has passed between the last mark before the interruption and the return of the first after it, and the broker has the last retained mark.
One mark per second is retained. An older one is counted as `lost_session`. The feed confirms no mark until that decision.

**Cost.** After an interruption of a second or more, or any with a broker without retained messages, each value is held until its meter reports. With a connection that was merely reset, the view was still fresh, and the feed kept its instance.

**Not covered.** A message that expires in the queue of a connected source; a broker that saves its database, accepts a message, crashes and is connected again, all within about two seconds.

**Tests.** `MqttMarksTest.holdsAnEarlierValueAfterAReconnectionWithoutContinuity` and `MqttContinuityTest`. With mosquitto, both of the tester's cases now give a degraded view.
