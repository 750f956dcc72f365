# An outage in a restarted source's backlog was missing, or nine times too long

Found by the connectors tester. While the Kafka source was stopped for 30 s, 20 meters sent a last gasp, and normal readings from 3 s later. Four runs logged 0, 17, 19 and 20 of the outages, each with 26 to 27 s.

**Causes.** A backlog's last gasp goes through the current stream and the later readings through the backfill stream, which could overtake and hide it.
And backfill ended an outage only if it was within the silence timeout of its arrival, because an older one leaves the meter silent.

**Fix.** `UnansweredZeros` makes a meter's next backfill wait for its last gasp's result. `TransitionCapture` ends the outage with the backfill that replaces the last gasp, if that has a `measured_ms` and the feed is lost.
Only then is its time trusted, and the silence after it starts no second outage.

**Rejected by reading.** Sending such a last gasp as backfill removes the race, but logs none of these outages. Sending its successor as current could make an old value live.
A queue per meter does not block, but has no bound while a site is unreachable.

**Cost.** A backlog pauses for one round trip to the owner before a last gasp's successor. All pauses share a budget of 0.5 s, which refills at 5% of the time between them.

**The first fix stalled the source.** It limited each wait, but not their sum. Another tester's backlog had a last gasp and then a reading for each of 5,000 meters, so each meter cost one commit.
An unrelated view was still stale after 45 s, against 9.3 s before the fix. With the budget it was fresh after 9.4 s, in one run.

**Not covered.** While the budget is spent, the race remains, so such a backlog or an unreachable site can leave outages out of the log.
Without `measured_ms` the outage is still too long, with `unknown_ms` for that time.
A meter's second last gasp can overtake the readings before it, which joins two outages.

**Tests.** `BacklogOutageTest` and `UnansweredZerosTest`. With Kafka, two runs of the tester's case each logged 20 of 20 outages, of 3,022 and 3,005 ms.
