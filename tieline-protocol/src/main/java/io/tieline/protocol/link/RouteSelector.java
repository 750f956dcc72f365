package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.runtime.Backoff;
import io.tieline.runtime.Timer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the upstream of one table: the local owner, or the best route that reaches the owner.
 *
 * <p>Every node reports its path to the owner on each channel, and pushes changes. While the active
 * channel is not the best possible one, probes stay open on all better routes. A replica that wins
 * an election therefore announces itself without being polled, and links move only to a route that
 * is known to work. A path that contains this node is unusable, which excludes loops.
 *
 * <p>While no route reaches the owner, a table that lacks pinned views takes them from the node
 * that holds the most.
 */
final class RouteSelector {
  /** How long a relay may lack a path before others are probed; it is probably reconnecting. */
  private static final long PROBE_DELAY_NS = 400_000_000L;

  /** How long a route must work before it is preferred to waiting for a better one. */
  private static final long HOLD_DOWN_NS = 400_000_000L;

  /**
   * How long a responsive node that has lost its path is left only for the owner itself. After a
   * change of owner it regains the path within this time, and other nodes' paths are outdated.
   */
  private static final long PATH_RECOVERY_NS = 200_000_000L;

  private static final long SETTLED_CHECK_INTERVAL_NS = 500_000_000L;

  /** Ranks a slow relay behind every other route. No route avoids a slow owner. */
  private static final int SLOW_RELAY_PENALTY = 10_000;

  private static final int UNUSABLE = Integer.MAX_VALUE;
  private static final int UNLISTED_RANK = UNUSABLE - 1;

  private final LinkCache cache;
  private final CopyTable table;
  private final Timer updateTimer;
  private final Map<String, Route> routes = new LinkedHashMap<>();
  private final Map<String, SubscriberChannel> probes = new LinkedHashMap<>();
  private final Backoff lostPathPeriod = HopMonitor.createSlowPeriod();
  private @Nullable ClusterMap routedMap;
  private @Nullable OwnerUpstream owner;
  private @Nullable SubscriberChannel active;

  /** The relay that last lost this table's path while another route had one. */
  private String lostPathNodeName = "";

  private long unusableSinceNs;
  private long nextCheckNs;

  RouteSelector(LinkCache cache, CopyTable table) {
    this.cache = cache;
    this.table = table;
    updateTimer = cache.loop.createTimer(this::updateUpstream);
  }

  private @Nullable Upstream getUpstream() {
    return owner != null ? owner : active != null && active.isActive() ? active : null;
  }

  void addCopy(Copy copy) {
    Upstream upstream = getUpstream();
    if (upstream != null) {
      upstream.addCopy(copy);
    }
    if (table.getPath().isEmpty()) {
      scheduleUpdate();
    }
  }

  void resubscribeCopy(Copy copy) {
    Upstream upstream = getUpstream();
    if (upstream != null) {
      upstream.resubscribeCopy(copy);
    }
  }

  void removeCopy(Copy copy) {
    Upstream upstream = getUpstream();
    if (upstream != null) {
      upstream.removeCopy(copy);
    }
  }

  /** Passes {@code held} toward the owner, and returns false if that must be repeated. */
  boolean reportHeldVersion(HeldVersion held) {
    if (owner != null) {
      return cache.ownedTables.reportHeldVersion(table.partitionId, held);
    }
    if (active == null || table.getPath().isEmpty() || !active.isResponsive()) {
      return false;
    }
    if (!cache.nodeName.isEmpty()) {
      active.connection.writeHeldVersion(active, held);
    }
    return true;
  }

  void scheduleUpdate() {
    updateTimer.scheduleBy(0);
  }

  /** Stops reading a table that this node no longer owns. Calls no listener of the table. */
  void onOwnershipChanged() {
    if (owner != null) {
      owner.close();
      owner = null;
    }
    scheduleUpdate();
  }

  void close() {
    onOwnershipChanged();
    updateTimer.cancel();
    closeChannels();
  }

  private void closeChannels() {
    probes.values().forEach(SubscriberChannel::close);
    probes.clear();
    if (active != null) {
      active.close();
      active = null;
    }
  }

  /** Call this on each tick. It costs little while the best route works. */
  void checkUpstream(long nowNs) {
    if (nowNs >= nextCheckNs || !isSettled()) {
      nextCheckNs = nowNs + SETTLED_CHECK_INTERVAL_NS;
      updateUpstream();
    }
  }

  /** Returns whether no delay is running. Changes of a status or an owner schedule an update. */
  private boolean isSettled() {
    return active != null
        && probes.isEmpty()
        && table.isInUse()
        && !table.getPath().isEmpty()
        && cache.directory.getMap() == routedMap
        && active.connection.isHealthy(cache.loop.getNowNs())
        && !isPenalized(active.connection.nodeName);
  }

  void updateUpstream() {
    selectUpstream();
    if (isSettled()) {
      reserveReplicaConnections();
    } else {
      cache.requestTableCheck();
    }
  }

  /**
   * A dial to another site takes three round trips with TLS, which would follow the failure of the
   * owner or of the first relay. So the first two relays keep idle connections to the replicas.
   */
  private void reserveReplicaConnections() {
    ClusterMap map = cache.getMap();
    NodeInfo self = map.findNode(cache.nodeName);
    if (self == null || self.site().equals(map.getHomeSite(table.partitionId).getHostName())) {
      return;
    }
    for (Route route : routes.values()) {
      if (route.ownerRank() < RelayLayout.HOLDER_COUNT && route.ownerRank() < route.relayRank()) {
        cache.openConnection(route.nodeName()).reserveConnection();
      }
    }
  }

  private void selectUpstream() {
    if (!table.isInUse() || cache.isClosed()) {
      close();
      table.setChain(List.of(), false);
      return;
    }
    RowTable ownedTable = cache.ownedTables.findOwnedTable(table.partitionId);
    if (owner != null && owner.ownedTable != ownedTable) {
      onOwnershipChanged();
    }
    if (ownedTable != null) {
      if (owner == null) {
        closeChannels();
        owner = new OwnerUpstream(cache, ownedTable, table);
        table.setChain(List.of(cache.nodeName), true);
      }
      return;
    }
    refreshRoutes();
    if (active == null && !routes.isEmpty()) {
      activateChannel(cache.openChannel(selectFirstNode(), table));
    }
    List<String> chain = new ArrayList<>(List.of(cache.nodeName));
    if (active != null) {
      selectChannel(active);
      breakCycle(active);
      updateProbes(active);
      if (active.isActive()) {
        active.getChain().stream()
            .takeWhile(name -> !name.equals(cache.nodeName))
            .forEach(chain::add);
      }
    }
    table.setChain(chain, active != null && getRank(active) != UNUSABLE);
  }

  /**
   * Nodes without a path can come to subscribe to each other. They would pass proofs around without
   * end, because each conversion between clocks makes them older. One node therefore keeps only a
   * probe, until its upstream no longer depends on it: a node that has more pinned views than its
   * upstream, which needs them, or else the cycle's first node by name.
   */
  private void breakCycle(SubscriberChannel current) {
    List<String> chain = current.getChain();
    int ownIndex = chain.indexOf(cache.nodeName);
    int surplusCount =
        ownIndex < 0 ? 0 : cache.countPinnedCopies(table) - current.getPinnedCopyCount();
    if (!current.isActive()) {
      if ((ownIndex < 0 || surplusCount < 0) && current.isResponsive()) {
        current.activate();
      }
    } else if (surplusCount > 0
        || (ownIndex >= 0
            && surplusCount == 0
            && Collections.min(chain.subList(0, ownIndex + 1)).equals(cache.nodeName))) {
      current.close();
      active = cache.openChannel(current.connection.nodeName, table);
    }
  }

  private void refreshRoutes() {
    ClusterMap map = cache.directory.getMap();
    if (map != null && map != routedMap) {
      routedMap = map;
      routes.clear();
      PartitionInfo partition = map.findPartition(table.partitionId);
      if (partition != null) {
        cache
            .policy
            .listRoutes(map, partition)
            .forEach(route -> routes.put(route.nodeName(), route));
      }
    }
    // During a move, a voter that the map lists only as a relay, or not at all, can still be
    // elected.
    String leaderName = cache.ownedTables.getOwnerHint(table.partitionId);
    if (!routes.isEmpty() && !leaderName.isEmpty() && !leaderName.equals(cache.nodeName)) {
      Route listed = routes.get(leaderName);
      if (listed == null || listed.ownerRank() > 0) {
        int relayRank = listed == null ? UNLISTED_RANK : listed.relayRank();
        routes.put(leaderName, new Route(leaderName, 0, relayRank));
      }
    }
  }

  private String selectFirstNode() {
    Route presumedOwner = routes.get(cache.getPresumedOwner(table.partitionId));
    if (presumedOwner != null && presumedOwner.ownerRank() == 0) {
      return presumedOwner.nodeName();
    }
    return routes.keySet().stream()
        .filter(nodeName -> !isPenalized(nodeName))
        .findFirst()
        .orElse(routes.keySet().iterator().next());
  }

  private void activateChannel(SubscriberChannel channel) {
    if (active != null) {
      active.close();
    }
    probes.remove(channel.connection.nodeName);
    active = channel;
    unusableSinceNs = 0;
    channel.activate();
  }

  private int getRank(SubscriberChannel channel) {
    List<String> path = channel.getPath();
    if (path.isEmpty()
        || path.size() >= LinkFormat.MAX_PATH_LENGTH
        || path.contains(cache.nodeName)) {
      return UNUSABLE;
    }
    Route route = routes.get(channel.connection.nodeName);
    if (route == null) {
      return UNLISTED_RANK;
    }
    return path.size() == 1 ? route.ownerRank() : route.relayRank() + getPenalty(channel);
  }

  private boolean isBetterChannel(SubscriberChannel channel, SubscriberChannel other) {
    int rank = getRank(channel);
    return rank < getRank(other)
        || (rank == getRank(other)
            && channel.getPath().size() == 1
            && other.connection.isCongested()
            && !channel.connection.isCongested());
  }

  private int getPenalty(SubscriberChannel channel) {
    return isPenalized(channel.connection.nodeName) ? SLOW_RELAY_PENALTY : 0;
  }

  private void selectChannel(SubscriberChannel current) {
    long nowNs = cache.loop.getNowNs();
    SubscriberChannel best = current;
    int bestResponsiveRank = getPotentialRank(current);
    for (SubscriberChannel probe : probes.values()) {
      if (getRank(probe) == UNUSABLE) {
        probe.usableSinceNs = 0;
      } else if (probe.usableSinceNs == 0) {
        probe.usableSinceNs = nowNs;
      }
      best = isBetterChannel(probe, best) ? probe : best;
      bestResponsiveRank = Math.min(bestResponsiveRank, getPotentialRank(probe));
    }
    int bestRank = getRank(best);
    if (bestRank == UNUSABLE) {
      best = selectHolder(current);
    } else if (isRecoveringPath(current) && best.getPath().size() > 1) {
      best = current;
    } else if (best != current && nowNs - best.usableSinceNs < HOLD_DOWN_NS) {
      boolean urgent = getRank(current) == UNUSABLE || best.getPath().size() == 1;
      // A route that worked when it was first probed, over a connection that has not just failed,
      // is not recovering from a fault of both.
      boolean unaffected =
          bypassesFault(best, current)
              && best.usableSinceNs - best.openTimeNs < HOLD_DOWN_NS
              && !best.connection.dialer.hasFailedWithin(HOLD_DOWN_NS);
      best = unaffected || (urgent && bestRank <= bestResponsiveRank) ? best : current;
    }
    if (best != current) {
      if (current.getPath().size() > 1 && getPenalty(current) > getPenalty(best)) {
        current.connection.logSlowRelay();
      }
      if (bestRank != UNUSABLE && bypassesFault(best, current)) {
        penalizeRelay(current, nowNs);
      }
      activateChannel(best);
      if (bestRank == UNUSABLE) {
        // The former channel may be the one that regains the owner, so it is probed without delay.
        unusableSinceNs = nowNs - PROBE_DELAY_NS;
      }
    }
  }

  /**
   * A node that is short of bandwidth recovers as soon as its links have left, so they must stay
   * away for a time. A lost path says nothing about the node's other partitions.
   */
  private void penalizeRelay(SubscriberChannel channel, long nowNs) {
    SubscriberConnection connection = channel.connection;
    if (connection.dialer.hasFailed()) {
      connection.hopMonitor.markSilent();
    } else if (channel.isResponsive() && channel.hasLostPath()) {
      lostPathNodeName = connection.nodeName;
      lostPathPeriod.startPeriod(nowNs);
    } else if (channel.isResponsive()) {
      connection.hopMonitor.markSlow(nowNs);
    }
  }

  private boolean isPenalized(String nodeName) {
    return cache.isNodeSlow(nodeName)
        || (nodeName.equals(lostPathNodeName) && lostPathPeriod.isActive(cache.loop.getNowNs()));
  }

  /** Returns whether the node of {@code current} has a fault, and {@code other} avoids it. */
  private boolean bypassesFault(SubscriberChannel other, SubscriberChannel current) {
    Route route = routes.get(current.connection.nodeName);
    boolean relay = route != null && route.ownerRank() == route.relayRank();
    boolean faulty =
        current.hasLostPath()
            ? relay || !current.isResponsive()
            : current.getPath().size() > 1 && getPenalty(current) > getPenalty(other);
    return faulty && !other.getPath().contains(current.connection.nodeName);
  }

  private boolean isRecoveringPath(SubscriberChannel current) {
    if (current.isResubscribing(PATH_RECOVERY_NS)) {
      // A relay would have to start the same subscriptions again.
      return true;
    }
    return current.isResponsive()
        && current.getPath().isEmpty()
        && (unusableSinceNs == 0 || cache.loop.getNowNs() - unusableSinceNs < PATH_RECOVERY_NS);
  }

  /** Returns the rank that a responsive node could reach at any moment. */
  private int getPotentialRank(SubscriberChannel channel) {
    Route route = routes.get(channel.connection.nodeName);
    if (route == null || !channel.isResponsive()) {
      return UNUSABLE;
    }
    return route.ownerRank() + (route.ownerRank() == route.relayRank() ? getPenalty(channel) : 0);
  }

  private SubscriberChannel selectHolder(SubscriberChannel current) {
    SubscriberChannel best = current;
    for (SubscriberChannel probe : probes.values()) {
      best = probe.getPinnedCopyCount() > best.getPinnedCopyCount() ? probe : best;
    }
    // A node that holds no pinned view can get one from its own upstream.
    if (!current.isResponsive()
        && (cache.fallbackReader.needsRelay(table) || isAwaitingPinnedView(true))) {
      return best != current
          ? best
          : probes.values().stream()
              .filter(SubscriberChannel::isResponsive)
              .findFirst()
              .orElse(current);
    }
    return best != current && isAwaitingPinnedView(false) ? best : current;
  }

  /** With {@code needsReader}, a view that this node only keeps for its site does not count. */
  private boolean isAwaitingPinnedView(boolean needsReader) {
    for (ActorAddress address : cache.listPinnedViews(table.partitionId)) {
      Copy copy = table.findCopy(address);
      if (copy != null
          && copy.state == RowTable.State.PENDING
          && !(needsReader && copy.background)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the rank below which routes are probed. */
  private int getProbeRankLimit(SubscriberChannel current) {
    int rank = getRank(current);
    if (rank != UNUSABLE && current.getPath().size() == 1) {
      // The notice that the node is no longer the owner may be waiting in its queue.
      return current.connection.isCongested() ? Math.min(rank + 1, UNLISTED_RANK) : rank;
    }
    return current.connection.hopMonitor.isSuspected() ? Math.max(rank, SLOW_RELAY_PENALTY) : rank;
  }

  private void updateProbes(SubscriberChannel current) {
    long nowNs = cache.loop.getNowNs();
    int rank = getProbeRankLimit(current);
    if (rank != UNUSABLE) {
      unusableSinceNs = 0;
    } else if (unusableSinceNs == 0) {
      unusableSinceNs = nowNs;
    }
    probes
        .values()
        .removeIf(probe -> {
          Route route = routes.get(probe.connection.nodeName);
          boolean obsolete = route == null || route.ownerRank() >= rank;
          if (obsolete) {
            probe.close();
          }
          return obsolete;
        });
    if (rank == UNUSABLE
        && nowNs - unusableSinceNs < PROBE_DELAY_NS
        && !hasFailed(current)
        && !cache.fallbackReader.needsRelay(table)) {
      return;
    }
    for (Route route : routes.values()) {
      if (route.ownerRank() < rank && !route.nodeName().equals(current.connection.nodeName)) {
        probes.computeIfAbsent(route.nodeName(), nodeName -> cache.openChannel(nodeName, table));
      }
    }
  }

  /** Returns whether the node is unreachable, or is a replica that has said it is not the owner. */
  private boolean hasFailed(SubscriberChannel channel) {
    Route route = routes.get(channel.connection.nodeName);
    return channel.connection.dialer.hasFailed()
        || route == null
        || (channel.isResponsive() && route.ownerRank() < route.relayRank());
  }
}
