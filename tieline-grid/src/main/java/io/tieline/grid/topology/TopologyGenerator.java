package io.tieline.grid.topology;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.RandomAccess;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Generates a skewed grid, which depends only on its {@link GridShape}.
 *
 * <p>The sizes of transformers and substations are log-normal, and region sizes fall off
 * harmonically. Every region has transformers in every site, with a double share in one. A
 * substation at the boundary between two shares spans both sites. Meter ids are computed on access,
 * so time and memory grow with the number of transformers, not of meters.
 */
public final class TopologyGenerator {
  /** The mean power of a meter for which transformers are rated. */
  public static final int MEAN_METER_POWER_W = 1_000;

  private static final int[] STANDARD_RATINGS_KVA = {
    10, 16, 25, 50, 100, 160, 250, 400, 630, 800, 1_000, 1_600, 2_500
  };

  /** The ids of consecutive meters. */
  private static final class MeterIds extends AbstractList<String> implements RandomAccess {
    private final int firstNumber;
    private final int count;

    MeterIds(int firstNumber, int count) {
      this.firstNumber = firstNumber;
      this.count = count;
    }

    @Override
    public String get(int index) {
      return "M" + (firstNumber + Objects.checkIndex(index, count));
    }

    @Override
    public int size() {
      return count;
    }
  }

  private final GridShape shape;
  private final Random random;
  private final int[] meterCounts;
  private final List<Transformer> transformers = new ArrayList<>();
  private int nextMeterNumber = 1;
  private int nextSubstationNumber = 1;

  private TopologyGenerator(GridShape shape) {
    this.shape = shape;
    random = new Random(shape.seed());
    meterCounts =
        divide(shape.meterCount(), shape.transformerCount(), 1, index -> drawLogNormal(0.8));
  }

  public static Topology generate(GridShape shape) {
    TopologyGenerator generator = new TopologyGenerator(shape);
    int[] transformerCounts =
        divide(
            shape.transformerCount(),
            shape.regionCount(),
            shape.siteCount(),
            index -> 1.0 / (index + 4));
    int[] substationCounts =
        divide(
            shape.substationCount(),
            shape.regionCount(),
            1,
            index -> transformerCounts[index] - 0.999);
    for (int regionIndex = 0; regionIndex < shape.regionCount(); regionIndex++) {
      int transformerCount = transformerCounts[regionIndex];
      generator.addRegion(
          regionIndex, transformerCount, Math.min(substationCounts[regionIndex], transformerCount));
    }
    return new Topology(generator.transformers);
  }

  private void addRegion(int regionIndex, int transformerCount, int substationCount) {
    List<String> sites = shape.listSites();
    int[] siteSizes =
        divide(
            transformerCount,
            sites.size(),
            1,
            index -> index == regionIndex % sites.size() ? 2 : 1);
    String regionId = "R" + (regionIndex + 1);
    int siteIndex = 0;
    for (int substationSize :
        divide(transformerCount, substationCount, 1, index -> drawLogNormal(0.7))) {
      String substationId = "S" + nextSubstationNumber++;
      for (int index = 0; index < substationSize; index++) {
        if (siteSizes[siteIndex] == 0) {
          siteIndex++;
        }
        siteSizes[siteIndex]--;
        int meterCount = meterCounts[transformers.size()];
        transformers.add(
            new Transformer(
                "T" + (transformers.size() + 1),
                substationId,
                regionId,
                sites.get(siteIndex),
                drawRatingVa(meterCount),
                new MeterIds(nextMeterNumber, meterCount)));
        nextMeterNumber += meterCount;
      }
    }
  }

  /** Rates for 1.6 times the mean load, with an error that leaves a few transformers too small. */
  private long drawRatingVa(int meterCount) {
    double demandKva = 1.6 * drawLogNormal(0.3) * meterCount * MEAN_METER_POWER_W / 1_000;
    return 1_000L
        * Arrays.stream(STANDARD_RATINGS_KVA)
            .filter(ratingKva -> ratingKva >= demandKva)
            .findFirst()
            .orElse((int) Math.ceil(demandKva / 1_000) * 1_000);
  }

  private double drawLogNormal(double sigma) {
    return StrictMath.exp(sigma * random.nextGaussian());
  }

  /**
   * Divides {@code total} into parts of at least {@code minimum}, the rest in proportion to
   * weights.
   */
  private static int[] divide(int total, int partCount, int minimum, IntToDoubleFunction weight) {
    double[] cumulativeWeights = IntStream.range(0, partCount).mapToDouble(weight).toArray();
    for (int index = 1; index < partCount; index++) {
      cumulativeWeights[index] += cumulativeWeights[index - 1];
    }
    int remainder = total - partCount * minimum;
    int[] parts = new int[partCount];
    int previousEnd = 0;
    for (int index = 0; index < partCount; index++) {
      int end =
          (int)
              Math.round(remainder * (cumulativeWeights[index] / cumulativeWeights[partCount - 1]));
      parts[index] = minimum + end - previousEnd;
      previousEnd = end;
    }
    return parts;
  }
}
