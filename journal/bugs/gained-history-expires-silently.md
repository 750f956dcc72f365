# A drain, a move of meters or a takeover expired history without a message

Found by a model that read the code, and present in 0.3.0. Each of the three can give a majority of a partition's replicas more history than their quotas hold. The command exited with 0, and the owner then expired the oldest readings.

**Cause.** Only `move-site` and `restore` compared the quotas, and an expiry by the limit logged nothing.

**Fix.** `QuotaForecast` now serves all of them, and an owner logs each kind's early expiry.

| Command | Input of the forecast |
|---|---|
| Takeover | The standby's or the backup's sizes, on the planned replicas. A site that is down cannot wait for disks, so `--accept-expiry` goes ahead |
| Drain | The allowed node with the least history takes each replica. A group that shrinks keeps its smallest nodes |
| Topology change | Each moved meter brings an equal share of its former partition; [now a measured one](quota-forecast-misses-growth.md) |
| Split | Each new partition gets an equal share, in addition to the origin's copy. It is checked as a whole, since each batch is small |

Refusing every drain or move that exceeds a quota was rejected. Where the limit ends the history, each node is always nearly full, so no node could be replaced and no meter could move. They may add 1/16.

**Cost.** One request to each node of the site before a drain or a takeover, and to the edited nodes before a move that adds over 1/16 to a node's meters. A node that is down delays each by 2 s.
A site whose disks are always full splits a partition only onto added nodes.

**Limits.** The replacement of a dead node got [its check later](replacement-expires-history.md). A few meters that move to nodes with a shorter history get that shorter history.
The catalog can choose other nodes than the drain's estimate.

**Tests.** `SiteMoveQuotaTest`.
