package io.tieline.store;

import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * Packs values as their distances from a minimum, all in one bit width. A few outliers, such as
 * those of a late or a skipped row, follow as exceptions and do not widen the rest. See {@link
 * PackedArray}.
 */
final class ArrayPacker {
  /** In a shorter array an exception cannot pay for its parameters. */
  private static final int MIN_PATCHED_LENGTH = 8;

  /** Outliers are sought if the range exceeds the mean distance from the centre by this factor. */
  private static final int OUTLIER_FACTOR = 7;

  private long minimum;
  private int width;
  private int exceptionCount;
  private int exceptionWidth;

  private final int[] countsByWidth = new int[Long.SIZE + 1];
  private long[] values = new long[0];
  private int start;
  private int end;

  /**
   * Chooses the parameters for a range of {@code newValues}, which must not change until it is
   * written.
   */
  private void fitValues(long[] newValues, int newStart, int newEnd) {
    values = newValues;
    start = newStart;
    end = newEnd;
    long centre = end - start < MIN_PATCHED_LENGTH ? 0 : estimateMedian();
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    long distanceSum = 0;
    for (int index = newStart; index < newEnd; index++) {
      low = Math.min(low, newValues[index]);
      high = Math.max(high, newValues[index]);
      distanceSum += Math.abs(newValues[index] - centre);
    }
    minimum = end == start ? 0 : low;
    width = end == start ? 0 : BitWriter.computeWidth(high - low);
    exceptionCount = 0;
    exceptionWidth = 0;
    if (end - start >= MIN_PATCHED_LENGTH
        && width > 1
        && distanceSum * OUTLIER_FACTOR < (high - low) * (end - start)) {
      excludeOutliers(centre, selectDistanceWidth(centre));
    }
  }

  private long estimateMedian() {
    long first = values[start];
    long middle = values[(start + end) >>> 1];
    return Math.clamp(values[end - 1], Math.min(first, middle), Math.max(first, middle));
  }

  private static long encodeZigzag(long value) {
    return value << 1 ^ value >> (Long.SIZE - 1);
  }

  /** Returns the width of the distances from {@code centre} above which an exception is cheaper. */
  private int selectDistanceWidth(long centre) {
    Arrays.fill(countsByWidth, 0);
    int maxWidth = 0;
    for (int index = start; index < end; index++) {
      int distanceWidth = BitWriter.computeWidth(encodeZigzag(values[index] - centre));
      countsByWidth[distanceWidth]++;
      maxWidth = Math.max(maxWidth, distanceWidth);
    }
    int bestWidth = maxWidth;
    for (int candidate = maxWidth - 1, addedBits = 0, bestAddedBits = 0;
        candidate >= 0;
        candidate--) {
      addedBits +=
          countsByWidth[candidate + 1] * (PackedArray.computeIndexWidth(end - start) + maxWidth)
              - (end - start);
      if (addedBits < bestAddedBits) {
        bestAddedBits = addedBits;
        bestWidth = candidate;
      }
    }
    return bestWidth;
  }

  private void excludeOutliers(long centre, int distanceWidth) {
    long low = 0;
    long high = 0;
    for (int index = start; index < end; index++) {
      long distance = values[index] - centre;
      if (BitWriter.computeWidth(encodeZigzag(distance)) <= distanceWidth) {
        low = Math.min(low, distance);
        high = Math.max(high, distance);
      }
    }
    minimum = centre + low;
    width = BitWriter.computeWidth(high - low);
    for (int index = start; index < end; index++) {
      if (isException(index)) {
        exceptionCount++;
        exceptionWidth =
            Math.max(exceptionWidth, BitWriter.computeWidth(encodeZigzag(values[index] - minimum)));
      }
    }
  }

  private boolean isException(int index) {
    return BitWriter.computeWidth(values[index] - minimum) > width;
  }

  /** Writes the values without the parameters. */
  private void writeBits(BitWriter output) {
    int runStart = start;
    for (int index = start; exceptionCount > 0 && index < end; index++) {
      if (isException(index)) {
        output.writeValues(values, runStart, index, minimum, width);
        output.writeBits(PackedArray.computeMask(width), width);
        runStart = index + 1;
      }
    }
    output.writeValues(values, runStart, end, minimum, width);
    for (int index = start; exceptionCount > 0 && index < end; index++) {
      if (isException(index)) {
        output.writeBits((long) index - start, PackedArray.computeIndexWidth(end - start));
        output.writeBits(encodeZigzag(values[index] - minimum), exceptionWidth);
      }
    }
  }

  /** Writes a range of {@code newValues} with their parameters, for {@link PackedArray#read}. */
  void writeArray(long[] newValues, int newStart, int newEnd, WireWriter output) {
    fitValues(newValues, newStart, newEnd);
    output
        .writeSignedVarLong(minimum)
        .writeByte(width | (exceptionCount > 0 ? PackedArray.HAS_EXCEPTIONS : 0));
    if (exceptionCount > 0) {
      output.writeVarLong(exceptionCount).writeByte(exceptionWidth);
    }
    writeBits(
        new BitWriter(
            output, PackedArray.countBits(end - start, width, exceptionCount, exceptionWidth)));
  }
}
