package io.tieline.protocol.link;

import java.util.ArrayList;
import java.util.List;

/** Builds the result of a {@link RoutePolicy}, from the best route to the worst. */
public final class RouteList {
  /** Above the rank of every relay: a replica that only forwards is the last choice. */
  private static final int FORWARDING_REPLICA_RANK = 1_000;

  private final String selfName;
  private final List<Route> routes = new ArrayList<>();
  private int nextRank;

  /** Creates a list that skips the node {@code selfName}. */
  public RouteList(String selfName) {
    this.selfName = selfName;
  }

  /** Appends relays, each with a rank of its own. */
  public RouteList addRelays(List<String> nodeNames) {
    for (String nodeName : nodeNames) {
      if (isNew(nodeName)) {
        routes.add(new Route(nodeName, nextRank, nextRank));
        nextRank++;
      }
    }
    return this;
  }

  /** Appends a partition's replicas, of which the owner gets the next rank. */
  public RouteList addReplicas(List<String> nodeNames) {
    for (String nodeName : nodeNames) {
      if (isNew(nodeName)) {
        routes.add(new Route(nodeName, nextRank, FORWARDING_REPLICA_RANK));
      }
    }
    nextRank++;
    return this;
  }

  private boolean isNew(String nodeName) {
    return !nodeName.equals(selfName)
        && routes.stream().noneMatch(route -> route.nodeName().equals(nodeName));
  }

  public List<Route> toList() {
    return List.copyOf(routes);
  }
}
