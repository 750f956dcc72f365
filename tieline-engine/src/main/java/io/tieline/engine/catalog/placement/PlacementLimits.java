package io.tieline.engine.catalog.placement;

/**
 * The sizes of partitions and replica sets.
 *
 * @param minSourceCount a site is split to give each possible owner a partition only down to this
 *     size
 * @param maxSourceCount the size that keeps checkpoints short; one view's sources are never split
 * @param setSourceCount the size of a replica set that keeps the restore after its leader's failure
 *     short. Sets are larger only if the site has too few nodes for more of them
 */
public record PlacementLimits(int minSourceCount, int maxSourceCount, int setSourceCount) {
  public static final PlacementLimits DEFAULT = new PlacementLimits(2_000, 100_000, 640_000);

  /** A set that is this many times too large has several leaders even without load. */
  private static final int MAX_SETS_PER_OWNER = 4;

  public PlacementLimits {
    if (minSourceCount < 1 || maxSourceCount < minSourceCount || setSourceCount < 1) {
      throw new IllegalArgumentException(
          "expected 1 <= minSourceCount <= maxSourceCount and 1 <= setSourceCount, got "
              + minSourceCount
              + ", "
              + maxSourceCount
              + " and "
              + setSourceCount);
    }
  }

  /** Returns the number of sources above which one owner is not enough for a replica set. */
  public long getMaxOwnerSourceCount() {
    return (long) MAX_SETS_PER_OWNER * setSourceCount;
  }
}
