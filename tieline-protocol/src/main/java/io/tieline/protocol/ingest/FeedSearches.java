package io.tieline.protocol.ingest;

import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The partitions that have recently answered that they have no source of a {@link RequestFeed},
 * also after its request has ended.
 *
 * <p>A gateway that is behind passes the same old token in every request, and a distant or slow
 * partition answers after every reply. Without this record each of those requests would ask up to
 * all partitions, which multiplies the load that has made the gateway late.
 */
final class FeedSearches {
  private static final long RETENTION_NS = 2_000_000_000L;

  /** The queries of one feed instance at one sum of topology versions. */
  private static final class Search implements PartitionQueue.TokenListener {
    final long topologySum;
    final long startNs;
    final Set<PartitionQueue> unansweredQueues = new LinkedHashSet<>();
    final Set<PartitionQueue> absentQueues = new HashSet<>();

    Search(long topologySum, long startNs) {
      this.topologySum = topologySum;
      this.startNs = startNs;
    }

    @Override
    public void onToken(PartitionQueue queue, FeedPresence presence, long token) {
      unansweredQueues.remove(queue);
      if (presence == FeedPresence.ABSENT) {
        absentQueues.add(queue);
      }
    }

    void close(String key) {
      unansweredQueues.forEach(queue -> queue.removeTokenListener(key, this));
    }
  }

  /** By {@link FeedKey}, oldest first. */
  private final Map<String, Search> searches = new LinkedHashMap<>();

  /**
   * Returns whether the caller must ask {@code queue} about {@code key}. The answer is then
   * recorded.
   */
  boolean tryStartQuery(String key, long topologySum, PartitionQueue queue, long nowNs) {
    removeExpiredSearches(nowNs);
    Search search = searches.get(key);
    if (search != null && search.topologySum < topologySum) {
      search.close(key);
      searches.remove(key);
    }
    search = searches.computeIfAbsent(key, unused -> new Search(topologySum, nowNs));
    if (search.absentQueues.contains(queue)) {
      return false;
    }
    search.unansweredQueues.add(queue);
    queue.addTokenListener(key, search);
    return true;
  }

  void removeExpiredSearches(long nowNs) {
    for (Iterator<Map.Entry<String, Search>> entries = searches.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<String, Search> entry = entries.next();
      if (nowNs - entry.getValue().startNs < RETENTION_NS) {
        return;
      }
      entry.getValue().close(entry.getKey());
      entries.remove();
    }
  }
}
