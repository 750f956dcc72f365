# MQTT brokers that withhold messages

**Problem.** The MQTT source stores readings as the unacknowledged batches of two further sessions, and counted a batch as stored only when it arrived there.
HiveMQ sends a session up to 50 messages, and then none until all are acknowledged. So the second batch never arrived, and the main session got no marks behind a stalled message.
[The bug's page](bugs/hivemq-withholds-messages.md) has the numbers.

| Design | Result |
|---|---|
| Trust every PUBACK | Rejected on paper: mosquitto and HiveMQ acknowledge a message that a full queue drops |
| A further session that acknowledges at once, as a witness | Rejected on paper: its copy says nothing about the other session's queue |
| Two sessions in turn, each with all readings in one delivery | Rejected on paper: each write costs all that is stored |
| Retained messages, one topic per batch | Not built. It has no order and no queue limit, but is another stored format, and brokers may refuse or expire retained messages |
| Keep each withheld batch in memory, and treat it as arrived | Rejected on paper: after a restart, each round would copy those batches again behind the inherited ones, and the queue would grow quadratically |
| **Trust a PUBACK only if the queue provably had room, and the broker has a reason to withhold** | Chosen |

**The rule** is in `DeferredBatches`. Only the source publishes to those topics, so it can count the queue's depth once one of a connection's own batches has arrived.
A PUBACK then confirms a batch below three quarters of `--broker-queue-limit`, while an earlier batch is unacknowledged. A broker that has delivered three batches past unacknowledged
ones, as mosquitto does at once, keeps the former rule, so a wrongly declared limit costs no more there than before. A confirmed batch that a later one overtakes is reported as lost.

**Unknown depth.** After a reconnection, inherited batches may be withheld, and their number is unknown.

- The session for unknown meters may then grow by an eighth of the limit. Its rounds rotate the queue until an own batch arrives. The alternative there is to discard the reading.
- The session for deferred readings may not grow. Each restart during one outage would use more of the reserve, until the broker drops readings that the source has acknowledged. The source pauses instead.

**The main session.** A message is now deferred after 250 ms if the broker has sent nothing for that long. Marks come every 100 ms, so mosquitto keeps the 2 s.
A cycle with HiveMQ took 300 to 440 ms on busy cores. That gives the computed limits of about 150 messages and three batches a second during an outage.

**A wrong guess.** The healthy site was still stale for the first 2 s of an outage, which looked like a slow first deferral. A trace showed none. The source took its own first batch for one of an earlier
process, which holds the feed back until 6 s after the start. With mosquitto that batch came too late to matter.

**An incomplete first version** judged a batch once, at its publication. A tester, a model, showed that a first deferral of over 64 KiB then stalled for good: its batches are published together,
before the depth is known. PUBACKs are now remembered, and judged again at each arrival.

**The reserve deadlocked the rounds.** A round publishes before it acknowledges, and only the known depth made it start early or copy. So new batches could use all of the eighth,
and no round could end. `isReserveLow` now starts a copying round, which needs no site and has no pause, at a quarter of it. The other three quarters hold a round's pending batches, even full ones.
A normal round at half of it was rejected on paper, because it can wait for a site. So was writing postponed events again: one meter that is still unknown would keep the round blocked.

A transfer's size is [bounded](bugs/hivemq-withholds-messages.md), so that a burst cannot exhaust the reserve either.

**Left.** Deferred batches are never merged or rotated. Doing so would end the pause after a restart or 750 batches, and let one site's readings pass another's.
It needs a proof of arrival time per event, since a batch has only one.

**An attempt at the pause after a restart** gave the session for deferred readings the same reserve, an eighth of the limit. `mqtt_hivemq_withholds_messages.py --outage --restart` then passed, with 42 of 60 reads fresh.
It was discarded. By arithmetic the reserve lasts about 40 s, and a third restart at a depth of 750 would exceed the broker's queue and lose acknowledged readings.
