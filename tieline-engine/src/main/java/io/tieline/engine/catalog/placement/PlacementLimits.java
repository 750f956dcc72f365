package io.tieline.engine.catalog.placement;

/**
 * The sizes of partitions.
 *
 * @param minSourceCount a site is split to give each node a partition only down to this size
 * @param maxSourceCount the size that keeps snapshots short; one view's sources are never split
 */
public record PlacementLimits(int minSourceCount, int maxSourceCount) {
  public static final PlacementLimits DEFAULT = new PlacementLimits(2_000, 100_000);

  public PlacementLimits {
    if (minSourceCount < 1 || maxSourceCount < minSourceCount) {
      throw new IllegalArgumentException(
          "expected 1 <= minSourceCount <= maxSourceCount, got "
              + minSourceCount
              + " and "
              + maxSourceCount);
    }
  }
}
