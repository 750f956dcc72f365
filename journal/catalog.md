# The catalog, look-ups and balancing

Figures marked "simulated" are virtual time, with sites 80 ms apart. The others are from 12 processes on one
32-core machine that was running other work (load average 35 to 55), so they are upper bounds.

## The catalog is a register

The catalog could have had a command for each operation: add a node, drain, move, mark loaded. It is instead one
`SiteMap` with compare-and-set, and its only command is the delta that also distributes the map. Operations are pure
functions of the map, run by whoever wants the change, and a new one needs no new log format.

The map is also the controller's only durable state. It says where replicas should be, each group's log says where they
are, and the leader asks the owners to close the difference. A leader that fails in the middle of a move leaves nothing
to recover.

Letting each owner follow its cached map would have saved the `group.reconcile` request. It was rejected because an owner
that restarts from an old disk would move its group back to nodes that had been removed.

## Distribution

The first design carried catalog copies over links. Links need the map to find an owner, and a node with an empty disk
has nobody to subscribe to, so the map uses version-compared gossip instead.

| Overlay in a site | Peers per node | Steps for 250 nodes | |
|---|---|---|---|
| Everyone polls the catalog | 250 at the catalog | 1 | A node with an empty disk does not know whom to poll |
| Ring with power-of-two chords | 16 | 8 | Too many of a node's 30 peers |
| **de Bruijn graph** | 6 | 8 | A random peer is added after a failure |

Simulated, a change reaches every node of every site in 130 ms with 4 x 3 nodes, and in 135 ms with 2 x 250.

## Look-ups

A gateway must turn 2M ids into handles, no node may hold all ids, and `unknown_meter` makes a gateway drop a reading,
so it must never be wrong.

| Option | Why not |
|---|---|
| Partition by hash of the id | A meter must share its transformer's partition |
| All ids in the catalog | 5M ids in one group, and the catalog would be on the data path |
| A Bloom filter per partition on every node | 10 MB per site at 250 partitions, and 250 probes for each id |
| Ask every partition | Right for small sites, where one node holds them all. At 250 nodes it is 83 requests for one id |
| **Ask every partition, and from 10 nodes on use a hashed index as a filter** | |

The index is soft state, holds only hashes, and is never the source of a location. An incomplete shard names the
partitions that it lacks, so building, losing or moving a shard needs no special mode.

Absence is confirmed in a second round, by owners that have proven their leadership since the request arrived. Doing that
in the first round would put a proof wait on every look-up, since three of four sites lack any given id.

Simulated, 20,000 ids over 2 x 250 nodes take 247 ms from a node that has to dial the other site, and an unknown id takes
184 to 208 ms.

### Hedging collapsed under load

The first run with 2M meters located them in 15.1, 13.5 and 10.3 s, with 2 to 6% `UNREACHABLE`, and owners changed in
three of four sites. The simulator could not show this, because its CPU is infinitely fast.

- A node worked through its window of 16 batches without reading a heartbeat or flushing a reply.
- The client took that silence for a dead node, and sent all 16 batches to the second and the third.
- A node reached its own replicas through a request to itself, which also timed out and was hedged.
- Each id was probed in every partition, and a miss cost 500 ns: linear probing compared keys, with two cache misses per
  bucket.

Now batches run one per timer call, a silent site gets only one duplicate, and local replicas are read directly. A tag
byte per bucket cut a probe from about 500 to 185 ns by itself. With all four changes the same runs took 7.3, 4.4 and 2.8 s
with no failure; the first includes JIT compilation. The first three changes were not measured separately.

Reading that code again found one more bug: silence was measured per site, so while a second node answered, requests to a
paused one were never hedged. It is now measured per node.

### Gateways that start together

On 1,000 machines, 320 gateways [never finished](scale-runs.md#look-ups-collapsed). The simulator can now charge a time for each
control frame, and `LookupOverloadTest` starts 60 gateways against 30 such nodes. On real processes, 120 Java clients located 4M
meters from 36 nodes, all on one 8-core machine, with ids that were contiguous and then scattered over the partitions.

| Build | Real processes, three runs of each order of ids |
|---|---|
| Before | None finished in 50 s; 0 to 69,000 meters located |
| First fix | One of six finished, in 18 s; the others located 63,000 to 241,000 |
| Second fix | All finished: 15, 24 and 30 s contiguous; 18, 29 and 17 s scattered |
| Second fix, and each id hashed once per search (a6c5c99) | All finished: 25, 25 and 15 s; 30, 17 and 30 s |

The first fix removed the amplifiers that the code showed, and passed in the simulator:

- A node has one hint request open per shard, and the searches that arrive meanwhile share the next.
- A peer's timeout is three times its latest reply's latency, late replies included. A dead node sends none, and keeps 100 ms.
  The catalog's statuses were not used: they are a second old, and are themselves late under overload.
- A client probes a silent contact, and repeats nothing while that node says that it is busy.
- A node ran at most two searches that ask many partitions.

Two such searches per node were still too many, because the simulator's costs were too low. One takes 4,096 ids to 40
partitions, 160,000 probes in code that is not compiled yet, and replies then took longer than the calls' 2 s. The second fix:

- A node runs one step of one such search at a time. Ids with a hint go first, and the others 256 at a time, so late hints
  shorten the rest.
- Calls in a site with an index wait 8 s. Loading a shard waits as long; it used to discard a scan that took over 600 ms.
- A client starts with 2 open bulk requests per site, adds one for each reply, and starts again after a timeout.

The changes within each fix were not measured separately. Owners still change while the machine is saturated, 10 to 180 times
in a run. `bench` no longer staggers its shards; the run on 1,000 machines was not repeated.

One client located 1.2M ids from three nodes that had just started, all on 4 cores, in 3.6, 2.7 and 2.4 s on b2aac48, and in 2.0,
2.0 and 1.7 s on b34bbe8, in alternating runs. The smaller first window thus costs less than hashing each id once has gained.

## Balancing

The first balancer had two steps: move ownership among a partition's replicas, then move replicas by replica load. The
test that grows a site from 3 to 6 nodes ended with replicas even and owners at 1, 1, 2, 1, 1, 0: the last node held no
replica of the busy owner's partitions, and no single step helped. A third step now copies a replica to a node so that it
can become the owner.

Load is events a second plus 2,000 for each partition. Without the constant, an idle cluster would be balanced by noise.
It does not count the rows that a wide view receives over links; the initial placement estimates those at 16 sources per
link, which is a guess and gives a 7,000-link region a partition of its own.

A 10 s moving average followed every burst; [Scale runs](scale-runs.md#balancing) has what replaced it.

## Splitting

A split is an ordinary topology change into empty partitions, so it has no move protocol of its own. Creating the group is
the delicate part. Taking the next free id without recording it would let a repeated run give the same id to other nodes,
and listing the partition before it exists would stop every confirmation of absence. The catalog therefore reserves the id
with its replicas first, and lists it last.

An operator starts the split, not the catalog: planning reads the topology of all sites, which no node may hold, and the
change needs every site to be reachable.

Simulated, with 6,000 meters and 5,000 readings a second, one site grew from 3 to 250 nodes in 10 s of `add-node` and 3 s
of `split`, 2 s of which measure the load. Each node ended as the owner of one partition and a replica of three, with at
most 5 replication peers. The slowest acknowledgement took 70 ms, and every reading was counted once. The pause for a
partition of 100,000 meters on real machines was not measured.

## `cluster init`

The cluster id is random, and a checksum of the input decides whether a repeated run may continue. Deriving the id from
the input would have been simpler, but a cluster that was wiped and created again would then accept the old one's disks.

2M meters load in 7.3 to 9.1 s, from started nodes to all ready, with the graph already in memory.
