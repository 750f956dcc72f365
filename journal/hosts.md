# Placement by host

**Problem.** The docs advise several nodes per machine, and placement knew only racks. Four of five voters could share one disk.

**Decision.** Hosts are nested in racks, and each has a limit per group. With nested limits, any replicas within them can be completed to a group, so the greedy planners needed no search.
A host name in two racks counts as two hosts, which keeps racks effective when all nodes run on one machine. A host holds one replica where five hosts allow it, because the join barrier covers one bad disk at a time.

Two existing trade-offs gave a rack a majority in order to survive one more node: a third replica anywhere, and the loss of dead replicas' votes. They stay for racks, whose nodes have separate disks, and not for hosts.

The default is the kernel's host name. `/etc/machine-id` is often equal in cloned images, and the boot id changes at each boot, which would move replicas.

**A limit that placement cannot remove.** With racks of three, one and one nodes, surviving the large rack needs a quorum in the two single nodes, and surviving those two needs one in the large rack. Those quorums are disjoint.

**Tests.** `PlacementPlannerTest.spreadsEachReplicaSetOverHosts` and `EverydayFaultTest.hostsThatAreConfiguredLaterSurviveTheLossOfOne`. Half of the simulator's rack faults now lose a host.
