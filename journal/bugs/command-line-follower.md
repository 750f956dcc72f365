# `events --follow` omitted outages, and stayed on an isolated node

**Found by** the tester of clients and connectors, a model, with real processes on fd19e1b2.

**How it showed.** A follower that started while any site was unreachable never printed the new outage of a slow meter in a healthy site, and reported no gap.
With an isolated node as its first `--url`, it printed no event at all.

**Cause.** The default start selects by an event's time, and a silent meter's outage is dated at its last reading. The command kept that filter until every site had answered.
It also sent each request to its first URL; only the three client libraries had learned to leave an isolated node.

**Fix.** `FollowerStart` widens the filter to the longest silence timeout, 3 days, once the reachable sites are read, and drops a returning site's earlier events by their time of recording.
Without any filter, the return of that site would delay new events behind its whole log. `NodeSelector` probes another node in the background while a site is unreachable.

**Test.** `EventsCommandTest`.
