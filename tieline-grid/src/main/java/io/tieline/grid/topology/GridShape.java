package io.tieline.grid.topology;

import java.util.List;
import java.util.stream.IntStream;

/** The size and seed of a synthetic grid. */
public record GridShape(
    int meterCount,
    int transformerCount,
    int substationCount,
    int regionCount,
    int siteCount,
    long seed) {
  private static final int MAX_SITE_COUNT = 26;
  private static final int METERS_PER_TRANSFORMER = 50;
  private static final int FLEET_REGION_COUNT = 6;
  private static final int MIN_TRANSFORMERS_PER_LOCAL_REGION = 4;

  public GridShape {
    checkRange("sites", siteCount, 1, MAX_SITE_COUNT);
    checkRange("meters", meterCount, siteCount, Integer.MAX_VALUE);
    checkRange("transformers", transformerCount, siteCount, meterCount);
    checkRange("regions", regionCount, 1, transformerCount / siteCount);
    checkRange("substations", substationCount, regionCount, transformerCount);
  }

  private static void checkRange(String name, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "the number of "
              + name
              + " must be from "
              + minimum
              + " to "
              + maximum
              + ", got "
              + value);
    }
  }

  /**
   * Returns the fleet's proportions: 2M meters have 40,000 transformers, 900 substations and 6
   * regions.
   */
  public static GridShape create(int meterCount, int siteCount, long seed) {
    int transformerCount =
        Math.min(
            meterCount,
            Math.max(
                meterCount / METERS_PER_TRANSFORMER,
                siteCount * MIN_TRANSFORMERS_PER_LOCAL_REGION));
    return create(meterCount, transformerCount, siteCount, seed);
  }

  /** Derives the numbers of substations and regions from {@code transformerCount}. */
  public static GridShape create(int meterCount, int transformerCount, int siteCount, long seed) {
    int regionCount =
        Math.clamp(
            transformerCount / Math.max(1, siteCount) / MIN_TRANSFORMERS_PER_LOCAL_REGION,
            1,
            FLEET_REGION_COUNT);
    int substationCount =
        Math.max((int) (transformerCount * 900L / 40_000), regionCount * (siteCount + 1));
    return new GridShape(
        meterCount,
        transformerCount,
        Math.min(substationCount, transformerCount),
        regionCount,
        siteCount,
        seed);
  }

  public GridShape withRegionCount(int count) {
    return new GridShape(
        meterCount, transformerCount, Math.max(substationCount, count), count, siteCount, seed);
  }

  /** Returns {@code site-a}, {@code site-b} and so on. */
  public List<String> listSites() {
    return IntStream.range(0, siteCount).mapToObj(index -> "site-" + (char) ('a' + index)).toList();
  }
}
