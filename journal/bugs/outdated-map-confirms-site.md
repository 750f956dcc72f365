# One outdated map confirmed a site that had been taken over

**Found by** a model that tested 0.3.0 on real processes.

**Symptom.** Site a hosted b, and one of its nodes stopped. Site b moved back, and later took a over. When the former nodes of a started during a network partition, both sides acknowledged readings of one meter and showed it as fresh.

**Cause.** `RestartFence` confirmed a site that had no standby in the map from disk, before it had asked anyone. The node then passed that to its peers, whose maps were current.

**Options, compared by reasoning.**

| Option | Verdict |
|---|---|
| Withdraw the confirmation when a later epoch arrives | If all disks are old, no later epoch arrives |
| Ask the idle nodes of the hosted sites | Their maps are cached too, and after a takeover there are none |
| **In a cluster of several sites, no map confirms a site without a standby** | Chosen. An old disk and a current one send the same bytes, and waiting is safe in both |

**The same mistake elsewhere.** A confirmed process also confirmed every site that its map placed on other nodes, assuming that one could only arrive later. An outdated map thus confirmed a site that had been hosted there
all along. That now needs the maps of a majority of the site's nodes.

**A regression of that fix**, which another model found: a site that moved to a host with half of its nodes stopped was unconfirmed, and stopped serving. A move or takeover now confirms the arriving site itself.

**Cost.** A site that hosts all others needs `cluster confirm-site`, for itself and for each of them, after all of its processes restart. `take-over-site` gives that confirmation itself when it leaves no standby, so a
cluster of two sites that restarts without one still needs a single command.

**Tests.** `OutdatedMapTest`, and `RestartFenceTest.aMapThatLacksAHostedSiteDoesNotConfirmIt`. The workload `triggered-faults` has the schedule, and catches the planted bug `cached_map_confirms`.
