# `closed-loop` listed the rules with the cluster's initial map

**Found** by a model that tested 0.3.0. Seed 31004130 failed with "the inhibits are not released", although the list had none: it named a healthy site as unreachable for 60 s.

**Cause.** The workload's, not the product's. It took the map with the newest version of the first site. That site had never changed, so it got the initial map, which lacked the other site's new owner.
With only that choice changed, the seed passes on 0.3.0.

**Fix.** The workload takes each site's newest version, as a node does (`SimulatedCluster.getMergedMap`).

`AreaDispatcher` had the same line, and seed 4 showed it: every breaker was closed, and the list named a site as unreachable. It has the same fix.
