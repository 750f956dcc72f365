package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.runtime.ControlCharacters;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds and follows the owner of one partition.
 *
 * <p>The route starts at the directory's guess. When that node refuses, closes the connection or
 * makes no progress for 150 ms, every replica is queried, and the route moves to the one that
 * claims the partition, at once or as soon as it takes over. Batches stay with a slow owner until
 * then, so a search resends nothing.
 *
 * <p>The route of an HTTP feed also sends at once to the successor that a former owner names, while
 * the search goes on. Across sites that saves the feed's proof a round trip.
 */
final class OwnerRoute {
  static final long SEARCH_DELAY_NS = 150_000_000L;
  private static final long QUERY_INTERVAL_NS = 400_000_000L;
  private static final long MIN_SEARCH_INTERVAL_NS = 25_000_000L;
  static final long STALL_DELAY_NS = 600_000_000L;
  private static final long MIN_VERIFICATION_INTERVAL_NS = 100_000_000L;

  /** Keeps the scans of waiting events below 1% of the loop's time. */
  private static final long VERIFICATION_INTERVAL_NS_PER_EVENT = 1_000;

  private final IngestRouter router;
  private final int partitionId;
  private @Nullable NodeChannel channel;

  /** Those that have had a query since {@link #lastQueryNs}. */
  private final Set<NodeChannel> queriedChannels = new HashSet<>();

  private boolean usable = true;
  private boolean followsHints;

  /** Whether {@link #channel} comes from a hint, and its node has not claimed the partition yet. */
  private boolean unconfirmed;

  private String ownerHint = "";
  private String stopMessage = "";
  private long nextQueryNs;
  private long lastQueryNs;
  private long nextVerificationNs;

  /** Since when an answer from the owner is due; 0 if none is. */
  private long waitingSinceNs;

  OwnerRoute(IngestRouter router, int partitionId) {
    this.router = router;
    this.partitionId = partitionId;
    NodeInfo guess = router.directory.findOwner(partitionId);
    channel = guess == null ? null : router.getChannel(guess);
  }

  /** Returns the channel to the presumed owner if it can take a message now. */
  @Nullable NodeChannel findOpenChannel() {
    return usable && channel != null && channel.prepareSend() ? channel : null;
  }

  boolean usesChannel(NodeChannel candidate) {
    return channel == candidate;
  }

  /** Returns whether the owner has made no progress for longer than a failover takes. */
  boolean isStalled() {
    return hasWaited(STALL_DELAY_NS);
  }

  /** Returns whether the presumed owner sends frames, however late, and has not refused. */
  boolean hasResponsiveOwner() {
    return usable && !unconfirmed && channel != null && channel.isResponsive();
  }

  /** Returns whether a scan of {@code eventCount} waiting events for moved sources is due. */
  boolean tryStartVerification(int eventCount) {
    long nowNs = router.loop.getNowNs();
    if (nowNs < nextVerificationNs) {
      return false;
    }
    nextVerificationNs =
        nowNs + MIN_VERIFICATION_INTERVAL_NS + VERIFICATION_INTERVAL_NS_PER_EVENT * eventCount;
    return true;
  }

  private boolean hasWaited(long durationNs) {
    return waitingSinceNs != 0 && router.loop.getNowNs() - waitingSinceNs >= durationNs;
  }

  void expectAnswer() {
    if (waitingSinceNs == 0) {
      waitingSinceNs = router.loop.getNowNs();
    }
  }

  void recordProgress(boolean moreExpected) {
    waitingSinceNs = moreExpected ? router.loop.getNowNs() : 0;
  }

  /**
   * Returns why the partition is stopped; empty if no node has said so since an owner last
   * answered.
   */
  String getStopMessage() {
    return stopMessage;
  }

  void onStopped(String message) {
    if (stopMessage.isEmpty()) {
      router
          .loop
          .getLog()
          .logWarning("events are not being saved: " + ControlCharacters.replaceAll(message));
    }
    stopMessage = message;
  }

  /** Stops sending until a node claims the partition. */
  void suspendRoute() {
    endSearch();
    usable = false;
  }

  /** Returns whether the queue should send again in the next round. */
  boolean onNotOwner(NodeChannel source, String hint) {
    if (source == channel) {
      usable = false;
      router.directory.reportNotOwner(partitionId, source.node.name(), hint);
    }
    boolean hasNewHint = !hint.isEmpty() && !hint.equals(ownerHint);
    if (hasNewHint) {
      ownerHint = hint;
    }
    return hasNewHint || source == channel;
  }

  /** Moves a suspended route to the hinted node, once per search, and returns whether it did. */
  boolean followHint() {
    ClusterMap map = router.directory.getMap();
    NodeInfo node = map == null ? null : map.findNode(ownerHint);
    if (!followsHints
        || usable
        || unconfirmed
        || node == null
        || router.getChannel(node) == channel) {
      return false;
    }
    channel = router.getChannel(node);
    usable = true;
    unconfirmed = true;
    return true;
  }

  /** Handles a node's claim, and returns whether the route moved to it. */
  boolean onOwner(NodeChannel source) {
    stopMessage = "";
    boolean moved = source != channel && isSearching();
    if (moved) {
      if (channel != null) {
        router.directory.reportNotOwner(partitionId, channel.node.name(), source.node.name());
      }
      channel = source;
      recordProgress(true);
      endSearch();
    }
    usable |= source == channel;
    unconfirmed &= source != channel;
    return moved;
  }

  /** Returns whether to call {@link #searchOwner}, which also notices the end of a search. */
  boolean needsSearch() {
    return isSearching() || nextQueryNs > lastQueryNs + MIN_SEARCH_INTERVAL_NS;
  }

  boolean isSearching() {
    return !usable || unconfirmed || channel == null || hasWaited(SEARCH_DELAY_NS);
  }

  /**
   * Queries the replicas if a search needs it. Returns false if the map lacks the partition.
   *
   * @param feed a feed that waits for a token, which the owner's claim then carries; or empty
   */
  boolean searchOwner(String feed) {
    if (!isSearching()) {
      endSearch();
      return true;
    }
    ClusterMap map = router.directory.getMap();
    PartitionInfo partition = map == null ? null : map.findPartition(partitionId);
    if (map == null || partition == null) {
      return false;
    }
    if (router.loop.getNowNs() >= nextQueryNs) {
      lastQueryNs = router.loop.getNowNs();
      nextQueryNs = lastQueryNs + QUERY_INTERVAL_NS;
      queriedChannels.clear();
    }
    connectMoveDestination(map);
    Set<String> candidates = new LinkedHashSet<>(partition.replicas());
    candidates.add(ownerHint);
    for (String name : candidates) {
      NodeInfo node = map.findNode(name);
      NodeChannel candidate = node == null ? null : router.getChannel(node);
      if (candidate != null && candidate.prepareSend() && queriedChannels.add(candidate)) {
        candidate.sendQuery(partitionId, feed);
      }
    }
    return true;
  }

  /** Dials the next owners while the site is suspended, which saves two round trips afterwards. */
  private void connectMoveDestination(ClusterMap map) {
    SiteEpoch.Move move = map.getHomeSite(partitionId).epoch().pendingMove();
    if (move != null) {
      map.listNodes().stream()
          .filter(node -> node.site().equals(move.destinationSite()))
          .forEach(node -> router.getChannel(node).prepareSend());
    }
  }

  /**
   * Keeps a connection to every replica, so that finding an owner in another site takes no dial.
   */
  void connectReplicas(ClusterMap map, PartitionInfo partition) {
    followsHints = true;
    for (String name : partition.replicas()) {
      NodeInfo node = map.findNode(name);
      if (node != null) {
        router.getChannel(node).prepareSend();
      }
    }
  }

  /** An earlier claim has used up its query, so a new search must ask again. */
  private void endSearch() {
    nextQueryNs = Math.min(nextQueryNs, lastQueryNs + MIN_SEARCH_INTERVAL_NS);
  }

  /** Lets the next {@link #searchOwner} query at once. */
  void resetQueryDelay() {
    nextQueryNs = 0;
  }
}
