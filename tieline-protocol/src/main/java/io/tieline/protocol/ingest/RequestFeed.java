package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The feed's part of one request: echoes each owner's token as soon as that partition's events are
 * acknowledged, and collects new tokens just before the reply, so that they are young.
 *
 * <p>A token that is void or outdated may lack partitions that have the feed. It counts as no
 * token: unless some owner's new token shows that it is recent, the next request asks every
 * partition.
 */
final class RequestFeed implements PartitionQueue.TokenListener {
  private static final long DISCOVERY_WAIT_NS = 100_000_000L;

  /** A token of up to this age needs no renewal, which would take as long on a busy node. */
  private static final long MAX_TOKEN_HOLD_NS = 25_000_000L;

  /** Like {@link FeedToken#NO_TOKEN}, for one of the {@link #searchedQueues}. */
  private static final long UNANSWERED_SEARCH = FeedToken.NO_TOKEN + 1;

  /** An owner's tokens advance with its clock, so their difference is the earlier one's age. */
  private static final long MAX_RECENT_TOKEN_AGE_NS = 2_000_000_000L;

  /** The interval at which docs/feeds.md tells a gateway to post. */
  private static final long REQUEST_INTERVAL_NS = 200_000_000L;

  /** An instance that outlasts this many delayable replies belongs to a process of its own. */
  private static final int MAX_SECONDARY_REPLY_COUNT = 32;

  private final long instanceId;
  final String key;
  private final IngestStream stream;
  private final @Nullable FeedToken previous;
  private final Runnable completionTask;
  private final Map<PartitionQueue, Long> unconfirmedTokens = new LinkedHashMap<>();
  private final Set<PartitionQueue> queues = new LinkedHashSet<>();

  /** The partitions that had sources of the feed, or that this request writes to. */
  private final Set<PartitionQueue> knownQueues = new HashSet<>();

  /** The partitions that are asked although nothing indicates that they have the feed. */
  private final Set<PartitionQueue> searchedQueues = new LinkedHashSet<>();

  private final long mapSum;
  private final Set<PartitionQueue> unansweredQueues = new LinkedHashSet<>();
  private final SortedMap<Integer, Long> newTokens = new TreeMap<>();
  private final Map<PartitionQueue, Long> earlyTokenTimesNs = new HashMap<>();

  /** The partitions whose transit feed is yet to be confirmed. */
  private final Set<PartitionQueue> movingQueues = new LinkedHashSet<>();

  private final Set<Integer> destinationIds = new HashSet<>();
  private boolean collecting;
  private boolean secondary;
  private boolean skippedInterval;
  private long topologySum;

  /** Whether {@link #queues} has every partition, or comes from a recent token. */
  private boolean queuesComplete;

  RequestFeed(IngestStream stream, IngestRequest request, ClusterMap map, Runnable completionTask) {
    this.stream = stream;
    this.completionTask = completionTask;
    previous = request.confirmedToken();
    instanceId =
        previous == null || previous.instanceId() == FeedKey.NO_INSTANCE
            ? FeedKey.createInstanceId(stream.router.loop.getRandom())
            : previous.instanceId();
    key = FeedKey.createKey(request.feed(), instanceId);
    long tokenSum = previous == null ? 0 : previous.topologySum();
    mapSum = map.sumTopologyVersions();
    queuesComplete =
        stream.router.discoverySchedule.isDue(
                tokenSum, mapSum, instanceId, stream.router.loop.getNowNs())
            || previous == null;
    topologySum = queuesComplete ? mapSum : tokenSum;
    if (queuesComplete) {
      searchedQueues.addAll(stream.router.listQueues(map));
    }
    if (previous != null) {
      previous
          .ownerTokens()
          .forEach((partitionId, token) -> addPreviousToken(map, partitionId, token));
    }
  }

  private void addPreviousToken(ClusterMap map, int partitionId, long token) {
    PartitionInfo partition = map.findPartition(partitionId);
    if (partition == null) {
      // This node's map may be the older one. A later request asks all partitions again.
      topologySum = 0;
      return;
    }
    PartitionQueue queue = stream.router.getQueue(partitionId);
    if (token == UNANSWERED_SEARCH) {
      searchedQueues.add(queue);
      return;
    }
    queues.add(queue);
    if (token != FeedToken.NO_TOKEN) {
      unconfirmedTokens.put(queue, token);
      knownQueues.add(queue);
      queue.addTokenListener(key, this);
      queue.route.connectReplicas(map, partition);
    }
  }

  Set<PartitionQueue> getQueues() {
    return queues;
  }

  /** Echoes the tokens that can be. Every event of the request must have been offered. */
  void confirmTokens() {
    stream.requestFeed = this;
    for (var entries = unconfirmedTokens.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<PartitionQueue, Long> entry = entries.next();
      PartitionQueue queue = entry.getKey();
      if (stream.findRefusalNs(queue) == Long.MIN_VALUE
          && !stream.router.hasObsoleteOrigin(queue)
          && stream.isAcknowledged(queue, entry.getValue(), Long.MAX_VALUE - 1)) {
        queue.confirmFeed(key, entry.getValue());
        entries.remove();
      }
    }
    if (previous != null && stream.getPendingCount() == 0 && stream.refusalNs == Long.MIN_VALUE) {
      for (PartitionQueue queue : movingQueues) {
        long token = previous.ownerTokens().getOrDefault(queue.partitionId, FeedToken.NO_TOKEN);
        if (token != FeedToken.NO_TOKEN && token != UNANSWERED_SEARCH) {
          queue.confirmTransitFeed(key, token);
        }
      }
      movingQueues.clear();
    }
  }

  /** Returns whether events with unknown or unconfirmed routes keep a token from its owner. */
  boolean waitsForRoutes() {
    return unconfirmedTokens.entrySet().stream()
        .anyMatch(entry ->
            !entry.getKey().route.isStalled()
                && stream.hasUnroutedEvents(entry.getKey(), entry.getValue(), Long.MAX_VALUE - 1));
  }

  /**
   * Returns the token that waits only for the batch which {@code lane} is sending, or {@link
   * FeedToken#NO_TOKEN}. Sending it with that batch saves the feed's proof a round trip.
   */
  long findTokenAfterBatch(Lane lane) {
    long token = unconfirmedTokens.getOrDefault(lane.queue, FeedToken.NO_TOKEN);
    return lane.hasSingleBatch()
            && !stream.router.hasObsoleteOrigin(lane.queue)
            && stream.findRefusalNs(lane.queue) == Long.MIN_VALUE
            && !stream.hasUnroutedEvents(lane.queue, token, Long.MAX_VALUE - 1)
        ? token
        : FeedToken.NO_TOKEN;
  }

  void requestTokens() {
    stream.getLanes().forEach(lane -> queues.add(lane.queue));
    stream.getLanes().forEach(lane -> knownQueues.add(lane.queue));
    for (PartitionQueue queue : searchedQueues) {
      if (!queues.contains(queue)
          && stream.router.feedSearches.tryStartQuery(
              key, mapSum, queue, stream.router.loop.getNowNs())) {
        queues.add(queue);
        newTokens.put(queue.partitionId, UNANSWERED_SEARCH);
      }
    }
    collecting = true;
    long recentNs = stream.router.loop.getNowNs() - MAX_TOKEN_HOLD_NS;
    for (PartitionQueue queue : queues) {
      if (earlyTokenTimesNs.getOrDefault(queue, Long.MIN_VALUE) < recentNs) {
        newTokens.putIfAbsent(queue.partitionId, FeedToken.NO_TOKEN);
        unansweredQueues.add(queue);
        queue.requestToken(key, this);
      }
    }
  }

  /** Replaces the tokens that have arrived, which age while the reply waits for the others. */
  void renewTokens() {
    for (PartitionQueue queue : queues) {
      if (!unansweredQueues.contains(queue) && newTokens.containsKey(queue.partitionId)) {
        queue.requestToken(key, this);
      }
    }
  }

  /**
   * Returns whether every owner has answered, except those that are known to be unreachable. The
   * tokens age while the reply waits, so a partition that may have no source of the feed, in a site
   * that may be cut off, gets only a short time. The next request asks it again.
   */
  boolean hasTokens(long waitedNs) {
    boolean waitsForAll = waitedNs < DISCOVERY_WAIT_NS || knownQueues.isEmpty();
    return unansweredQueues.stream()
        .allMatch(
            queue -> queue.route.isStalled() || !(waitsForAll || knownQueues.contains(queue)));
  }

  @Override
  public void onMove(PartitionQueue queue, List<Integer> newDestinationIds) {
    movingQueues.add(queue);
    destinationIds.addAll(newDestinationIds);
  }

  @Override
  public void onToken(PartitionQueue queue, FeedPresence presence, long token) {
    boolean hasFeed = presence != FeedPresence.ABSENT;
    secondary |= presence == FeedPresence.SECONDARY;
    Long previousToken = previous == null ? null : previous.ownerTokens().get(queue.partitionId);
    if (previousToken != null
        && Long.compareUnsigned(token - previousToken, MAX_RECENT_TOKEN_AGE_NS) <= 0) {
      queuesComplete = true;
      skippedInterval |= token - previousToken > REQUEST_INTERVAL_NS * 3 / 2;
    }
    if (!collecting) {
      // The request's own events may yet give the partition a source of the feed.
      if (hasFeed) {
        newTokens.put(queue.partitionId, token);
        earlyTokenTimesNs.put(queue, stream.router.loop.getNowNs());
      }
      queue.addTokenListener(key, this);
      return;
    }
    unansweredQueues.remove(queue);
    if (hasFeed) {
      newTokens.put(queue.partitionId, token);
    } else {
      newTokens.remove(queue.partitionId);
      if (searchedQueues.contains(queue) && !knownQueues.contains(queue)) {
        queues.remove(queue);
      }
    }
    completionTask.run();
  }

  /**
   * Returns for how long to delay the reply.
   *
   * <p>A gateway that starts several requests before its first reply has that many instances. While
   * its round trip exceeds its interval they take turns, and each confirms too rarely. A reply that
   * is almost one interval late arrives just before the next one, whose token replaces it. So the
   * gateway soon has only the instance whose replies are not delayed. No proof depends on this.
   */
  long getReplyDelayNs() {
    RandomGenerator random = stream.router.loop.getRandom();
    // Skipping some delays also separates instances that are all secondary.
    return mayDelayReply() && random.nextInt(8) > 0
        ? random.nextLong(REQUEST_INTERVAL_NS * 15 / 16, REQUEST_INTERVAL_NS)
        : 0;
  }

  private boolean mayDelayReply() {
    return secondary && skippedInterval && countSecondaryReplies() < MAX_SECONDARY_REPLY_COUNT;
  }

  private int countSecondaryReplies() {
    return previous == null ? 0 : previous.secondaryReplyCount();
  }

  FeedToken createToken() {
    queues.forEach(queue -> queue.removeTokenListener(key, this));
    stream.getLanes().forEach(lane -> requirePartition(lane.queue.partitionId));
    destinationIds.forEach(this::requirePartition);
    return new FeedToken(
        newTokens,
        stream.locator.isBusy() || !queuesComplete ? 0 : topologySum,
        instanceId,
        countSecondaryReplies() + (mayDelayReply() ? 1 : 0));
  }

  /** Makes the next request ask the partition, whatever it has answered before. */
  private void requirePartition(int partitionId) {
    if (newTokens.getOrDefault(partitionId, UNANSWERED_SEARCH) == UNANSWERED_SEARCH) {
      newTokens.put(partitionId, FeedToken.NO_TOKEN);
    }
  }
}
