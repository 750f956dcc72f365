# Feeds and subscribers of moving meters

## Problem

With no fault, moved meters were stale for 0.2 to 0.4 s in the simulator, although they were frozen for only 0.3 s. A trace showed the cause: a gateway learned of the
destination from its map, which it polls once a second, or from a meter's next reading. It then asked every partition, twice for each change.

## Decisions

| Cost | Decision | Simulated result |
|---|---|---|
| The gateway finds the destination late | The origin names it with each token, from the prepared edit on (`FEED_MOVES`) | With the next row: a moved meter's highest age fell from 1,185 and 1,401 ms to 558 and 437 ms |
| A transit feed always expires after 1 s | A gateway with no waiting event confirms it | Dark meters stay dark through a freeze of seconds |
| A reading that looks for its owner holds back its whole feed | It holds back nothing at the partition that it has left | With gateways 400 ms from other sites, the feed age of unmoved transformers fell from 864 to below 400 ms |
| Each feed asks every partition after a change | A stream asks those whose handle count has grown, through a relay. A request waits 1 to 3 s, and asks once | Not measured alone |
| A starting gateway dials every owner of its site | In a site of over 8 partitions it uses a relay | 2 nodes contacted instead of 15 |
| A subscriber searches all sites | `GONE` names the destination | No search |

Rejected, by reasoning:

- Letting the owner extend a transit feed until it has refused an event. It cannot see a refusal at the other end of the move.
- Relying on `FEED_MOVES` alone. It is not logged, so a gateway that missed it would leave its dark meters unreachable for ever.

A wrong guess: that the published handle count grows with each gain. A return to a former handle left it equal, so the planner now raises it.

## What stands in the way

A moved transformer with waiting readings is stale once its feed's age, the freeze and the new route exceed 1 s together. On 120 virtual servers the freeze took 0.45 to 0.75 s in quiet
changes, and most changes still had up to about 20 stale reads of transformers. That status is true, so only a shorter freeze removes it.

An HTTP request waits for its slowest partition. A destination that takes a second to answer thus delays the origin's token too, and the feed is lost until later requests overlap.
