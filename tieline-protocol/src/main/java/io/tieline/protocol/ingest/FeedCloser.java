package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.Timer;
import java.util.List;
import java.util.Set;

/**
 * Retires the unnamed feed of a closed stream, and repeats the request until each owner answers
 * that it lacks the feed. A partition that stays unreachable keeps the feed as a lost one.
 */
final class FeedCloser implements PartitionQueue.TokenListener {
  private static final long MIN_INTERVAL_NS = 10_000_000L;
  private static final long MAX_INTERVAL_NS = 1_000_000_000L;
  private static final long TIMEOUT_NS = 600_000_000_000L;

  private final IngestRouter router;
  private final String key;
  private final Set<PartitionQueue> queues;
  private final Timer timer;
  private final long startNs;

  /** {@code queues} are the partitions that may have the feed; this object modifies the set. */
  FeedCloser(IngestRouter router, String key, Set<PartitionQueue> queues) {
    this.router = router;
    this.key = key;
    this.queues = queues;
    startNs = router.loop.getNowNs();
    timer = router.loop.createTimer(this::sendRequests);
    timer.scheduleBy(startNs);
  }

  /** Returns whether an owner that is not stalled may still have the feed. */
  boolean expectsAnswer() {
    return queues.stream().anyMatch(queue -> !queue.route.isStalled());
  }

  private void sendRequests() {
    long nowNs = router.loop.getNowNs();
    if (queues.isEmpty() || nowNs - startNs > TIMEOUT_NS) {
      queues.forEach(queue -> queue.removeTokenListener(key, this));
      router.feedClosers.remove(this);
      return;
    }
    for (PartitionQueue queue : queues) {
      queue.closeFeed(key);
      queue.requestToken(key, this);
    }
    timer.scheduleBy(nowNs + Math.min(MAX_INTERVAL_NS, MIN_INTERVAL_NS + (nowNs - startNs) / 4));
  }

  void onFeedClosed(PartitionQueue queue, String feed) {
    if (feed.equals(key)) {
      queues.remove(queue);
    }
  }

  /**
   * An exported state can still name the feed after the origin has closed it. So both ends of a
   * move are asked for as long as they report it.
   */
  @Override
  public void onMove(PartitionQueue queue, List<Integer> destinationIds) {
    queues.add(queue);
    ClusterMap map = router.directory.getMap();
    destinationIds.stream()
        .filter(id -> map != null && map.findPartition(id) != null)
        .forEach(id -> queues.add(router.getQueue(id)));
  }

  /**
   * The queries only find the owner: an answer can be to one from before the stream's last batch.
   */
  @Override
  public void onToken(PartitionQueue queue, FeedPresence presence, long token) {}
}
