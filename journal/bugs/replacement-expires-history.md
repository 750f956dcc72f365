# The replacement of a dead node expired the oldest readings

**Found by** a model that read the code, as the limit of [an earlier fix](gained-history-expires-silently.md), and reproduced in the simulator.

**Symptom.** One of three replicas had a small disk, and so had the spare. Five seconds after a large node had died, the small ones were a majority, and the owner expired the oldest readings.
An outage of a rack does the same to equal nodes: the survivors take the replicas, and each needs room for more partitions.

**Cause.** The catalog chose the receiver of a replica by load and rack, and knew nothing of quotas. Moves for slow nodes and for balancing had the same gap.

| Option, compared by reasoning | Verdict |
|---|---|
| Give a replacement only the room that is left on its node | Needs a durable mark on each such replica, and a rule for its end. Once a majority has the mark, their cutoffs delete the whole history |
| Keep old segments on a bare majority wherever disks are full | Lowers the redundancy of every cluster whose limit ends its history |
| Replace a node only if the spare has room for everything | One small replica deletes nothing, so this withholds more than necessary |
| **Refuse a receiver if a majority of any partition would then exceed its quotas** | Chosen. It is the rule of a drain, and a group without a spare already has a safe fallback |

**Fix.** `MovePlan.findSpare` passes every candidate through `CapacityGuard`. A drain prefers the nodes that it allows. `remove-node` now compares the quotas for a dead node too.

**Cost.** A group whose spares are all refused tolerates fewer further faults: five replicas continue with four or three voters, and three with none to spare.
While a replica is down in a site that has spares, the catalog asks each node for its capacity every 3 s. Other moves of replicas start one round, 1 s, later.

**Limit.** As in a drain, nodes that are already full may gain 1/16.

A new leader of the catalog at first counted a node that is down as having room, since it has no report of it. A move must now be safe both if that node is empty and if it is full.
While it is down, a receiver that would exceed its own quota can therefore be refused although the silent node has room.

**Tests.** `DiskLimitTest.aDeadNodeIsReplacedOnlyOnceThatExpiresNothing` and `ReplicaMoveForecastTest`.
