package io.tieline.engine.catalog.lookup;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.Comparator;
import java.util.List;

/** Which nodes hold which part of a site's id index. Every node derives it from the map. */
public final class IndexLayout {
  /** Up to this many nodes, asking one replica of every partition takes at most three requests. */
  private static final int MAX_UNINDEXED_NODE_COUNT = 9;

  /** Bounds a shard to about 800,000 ids. */
  private static final int PARTITIONS_PER_SHARD = 8;

  private static final int HOLDER_COUNT = 2;

  private IndexLayout() {}

  /** Returns the number of shards; 0 if the site is too small to gain from an index. */
  static int countShards(SiteMap site) {
    return site.nodes().size() <= MAX_UNINDEXED_NODE_COUNT
            || site.partitions().size() <= PARTITIONS_PER_SHARD
        ? 0
        : Math.ceilDiv(site.partitions().size(), PARTITIONS_PER_SHARD);
  }

  /**
   * Returns a shard's nodes, by rendezvous hashing: a node that joins or leaves moves few shards.
   */
  static List<String> listHolders(SiteMap site, int shard) {
    return site.nodes().stream()
        .map(NodeInfo::name)
        .sorted(Comparator.comparingLong(name -> hashId(shard, name)))
        .limit(HOLDER_COUNT)
        .toList();
  }

  static int getShard(long hash, int shardCount) {
    return (int) ((hash >>> 1) % shardCount);
  }

  /** Returns FNV-1a over the UTF-16 code units, with the finalizer of SplitMix64. */
  public static long hashId(int seed, String id) {
    long hash = 0xCBF29CE484222325L + seed * 0x9E3779B97F4A7C15L;
    for (int index = 0; index < id.length(); index++) {
      hash = (hash ^ id.charAt(index)) * 0x100000001B3L;
    }
    hash = (hash ^ hash >>> 30) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ hash >>> 27) * 0x94D049BB133111EBL;
    return hash ^ hash >>> 31;
  }
}
