# Look-ups after a topology change

**Problem.** A former owner that is cut off cannot say that an actor has left, so [routers](old-routes.md) and subscribers verified their locations after every change.
Both did so for all actors, as soon as an answer was late. A site's id index is off during a change, so each look-up went to every partition. The load that a change added thus made more answers late.
In recordings of four of 120 virtual servers, look-ups were the largest new cost during changes: sending their replies alone took 3% of the event loops' samples, against none before.

## Routers

| Option | Result |
|---|---|
| Outdate the routes to edited partitions, or to origins | Not enough: a move of 50 transformers edits 63 of 85 partitions, and 37 have a departure or an arrival |
| A Bloom filter of the moved ids in the map | Rejected by calculation. One false match costs a gateway a whole look-up, so the filter needs about 24 bits for each id, in every client's map |
| The origin lists the handles that leave, on its ingest connections | Chosen. A transformer is usually one range, and a route holds the handle |

The list is sent from the freeze on, so it usually precedes the map. Every doubt outdates more routes:

| The router | Outdates |
|---|---|
| Lacks the list of an edit that the map names | The routes to that partition |
| Has no stable map from before the change, or sees a rollback, a takeover or a version without an edit | All |
| Gets a destination's token that reports an import which its map lacks | All, until the map has it. A client polls the map once a second, so that is common |

## Subscribers

A subscriber looked up each actor that had no proof from after the change within 0.5 s. It now does so only if the owner is unreachable, or if the proof is 5 s old, as when an owner withholds its rows.
A reachable owner reports the departure itself.

## The id index

Each change discarded the index. Every owner then hashed all of its ids once for each holder, six times in a site of 22 partitions, and each holder inserted its whole shard again.
A shard's content now outlives the version. An owner sends the actors that its last edit added and removed, or everything if the holder lacks an earlier edit too.
The index is still unused while the site is unstable: its hints would be wrong for exactly the ids that are then looked up.

## Results

Simulated, with one client. None of these changes was measured alone on real servers.

| | Before | After |
|---|---|---|
| A reading of an unmoved meter waits for an isolated origin (`OutdatedRouteTest`) | It is looked up in every site, and holds back its feed until then | No look-up |
| Look-up requests of a subscriber of four actors, 650 ms from two sites, in one change (`SubscriberLookupTest`) | 28 | 0 |
| Frames with the hash of an unmoved meter (`IdIndexUpdateTest`) | One for each holder | 0 |

**Wrong guess.** A router first scanned its whole table at each version of the map, which seemed negligible. That took 1% of the event loops' samples on four of the 120 servers, whose HTTP routers hold
many routes. It now scans only when a partition that it uses has new departures.
