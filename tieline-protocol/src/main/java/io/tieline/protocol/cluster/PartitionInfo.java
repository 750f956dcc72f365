package io.tieline.protocol.cluster;

import java.util.List;

/**
 * A replicated group and the nodes that the catalog assigned to it, preferred owner first. The
 * group's own log decides its membership.
 *
 * @param id unique in the cluster and never reused; see {@link #createId}
 */
public record PartitionInfo(int id, List<String> replicas) {
  private static final int NUMBER_BITS = 20;

  /** Returns the id of a site's group. Number 0 is the site's catalog. */
  public static int createId(int siteIndex, int number) {
    return siteIndex << NUMBER_BITS | number;
  }

  public static int getSiteIndex(int partitionId) {
    return partitionId >>> NUMBER_BITS;
  }

  public static int getNumber(int partitionId) {
    return partitionId & ((1 << NUMBER_BITS) - 1);
  }

  public static boolean isCatalog(int partitionId) {
    return getNumber(partitionId) == 0;
  }
}
