package io.tieline.engine.catalog.placement;

/**
 * The sizes of partitions and of their owners' shares. See journal/peak-placement.md.
 *
 * @param minSourceCount a site is split to give each possible owner a partition only down to this
 *     size
 * @param maxSourceCount the size that keeps checkpoints short; one view's sources are never split
 * @param ownerSourceCount the most sources that a node replicates, and so may come to own. It
 *     leaves room for a peak. Shares are larger only if the site has too few nodes
 */
public record PlacementLimits(int minSourceCount, int maxSourceCount, int ownerSourceCount) {
  public static final PlacementLimits DEFAULT = new PlacementLimits(2_000, 100_000, 128_000);

  public PlacementLimits {
    if (minSourceCount < 1 || maxSourceCount < minSourceCount || ownerSourceCount < 1) {
      throw new IllegalArgumentException(
          "expected 1 <= minSourceCount <= maxSourceCount and 1 <= ownerSourceCount, got "
              + minSourceCount
              + ", "
              + maxSourceCount
              + " and "
              + ownerSourceCount);
    }
  }
}
