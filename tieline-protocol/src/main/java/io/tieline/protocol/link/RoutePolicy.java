package io.tieline.protocol.link;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import java.util.List;

/** Decides where a process may subscribe to a partition. */
@FunctionalInterface
public interface RoutePolicy {
  /** Returns routes to distinct nodes other than this process, by increasing owner rank from 0. */
  List<Route> listRoutes(ClusterMap map, PartitionInfo partition);
}
