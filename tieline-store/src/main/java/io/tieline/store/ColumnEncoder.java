package io.tieline.store;

import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/** Encodes one column of a page: a predictor for each block, and the bit-packed residuals. */
final class ColumnEncoder {
  /** A shorter block always uses differences, because the choice would cost more than it saves. */
  private static final int MIN_LINEAR_LENGTH = 8;

  private static final int SAMPLE_STEP = 37;

  private final long[] values = new long[PageFormat.MAX_ROW_COUNT];
  private final long[] differences = new long[PageFormat.MAX_ROW_COUNT];
  private final long[] intercepts = new long[PageFormat.MAX_ROW_COUNT];
  private final long[] groupBitCounts =
      new long[PageFormat.MAX_ROW_COUNT / PageFormat.BLOCKS_PER_GROUP];
  private final ArrayPacker differencePacker = new ArrayPacker();
  private final ArrayPacker interceptPacker = new ArrayPacker();
  private final ArrayPacker parameterPacker = new ArrayPacker();
  private final WireWriter header = new WireWriter();
  private final WireWriter residuals = new WireWriter();
  private final BitWriter residualBits = new BitWriter(residuals);

  // By block.
  private final long[] bitmaps = new long[PageFormat.MAX_ROW_COUNT];
  private final long[] presences = new long[PageFormat.MAX_ROW_COUNT];
  private final long[] predictors = new long[PageFormat.MAX_ROW_COUNT];
  private final long[] widths = new long[PageFormat.MAX_ROW_COUNT];
  private final long[] exceptionCounts = new long[PageFormat.MAX_ROW_COUNT];
  private final long[] bases = new long[PageFormat.MAX_ROW_COUNT];
  private final long[] steps = new long[PageFormat.MAX_ROW_COUNT];

  /** Returns false, and writes nothing, if every value is absent. */
  boolean encodeColumn(
      Rows rows, int column, long[] blockLengths, int blockCount, WireWriter output) {
    boolean relative = column != Rows.TIMESTAMP && followsTimestamp(rows, column);
    int valueCount = gatherValues(rows, column, relative, blockLengths, blockCount);
    if (valueCount == 0) {
      return false;
    }
    long scale = divideByCommonFactor(valueCount);
    residuals.reset();
    int groupCount = 0;
    for (int block = 0, start = 0, groupStartBit = 0; block < blockCount; block++) {
      if (block == (groupCount + 1) * PageFormat.BLOCKS_PER_GROUP) {
        groupBitCounts[groupCount++] = residualBits.getBitCount() - groupStartBit;
        groupStartBit = residualBits.getBitCount();
      }
      int count = Long.bitCount(bitmaps[block]);
      presences[block] =
          count == blockLengths[block]
              ? PageFormat.ALL_PRESENT
              : count == 0 ? PageFormat.NONE_PRESENT : PageFormat.SOME_PRESENT;
      if (presences[block] == PageFormat.SOME_PRESENT) {
        residualBits.writeBits(bitmaps[block], (int) blockLengths[block]);
      }
      // A parameter that the block does not use repeats another, which widens no array.
      predictors[block] = PageFormat.DELTA;
      widths[block] = 0;
      exceptionCounts[block] = 0;
      bases[block] = values[Math.min(start, valueCount - 1)];
      steps[block] = block == 0 ? 0 : steps[block - 1];
      if (count > 1) {
        encodeBlock(block, start, start + count);
      }
      start += count;
    }
    residualBits.flush();
    header.reset().writeBoolean(relative).writeVarLong(scale);
    for (long[] parameters :
        List.of(presences, predictors, widths, exceptionCounts, bases, steps)) {
      parameterPacker.writeArray(parameters, blockCount, header);
    }
    if (groupCount > 0) {
      parameterPacker.writeArray(groupBitCounts, groupCount, header);
    }
    output
        .writeVarLong((long) header.getLength() + residuals.getLength())
        .writeRaw(header.toBuffer())
        .writeRaw(residuals.toBuffer());
    return true;
  }

  /** Returns whether a sample of the column is smoother after the timestamp is subtracted. */
  private static boolean followsTimestamp(Rows rows, int column) {
    int savedBitCount = 0;
    for (int row = 2; row < rows.getCount(); row += SAMPLE_STEP) {
      if (rows.get(row, column) != Rows.ABSENT) {
        long difference = computeSecondDifference(rows, row, column);
        long relativeDifference = difference - computeSecondDifference(rows, row, Rows.TIMESTAMP);
        savedBitCount +=
            BitWriter.computeWidth(Math.abs(difference))
                - BitWriter.computeWidth(Math.abs(relativeDifference));
      }
    }
    return savedBitCount > 0;
  }

  private static long computeSecondDifference(Rows rows, int row, int column) {
    return rows.get(row, column) - 2 * rows.get(row - 1, column) + rows.get(row - 2, column);
  }

  /**
   * Fills {@link #values} with the present values and sets {@link #bitmaps}. Returns their count.
   */
  private int gatherValues(
      Rows rows, int column, boolean relative, long[] blockLengths, int blockCount) {
    long[] table = rows.values;
    long timestampMask = relative ? -1 : 0;
    int valueCount = 0;
    for (int block = 0, offset = 1; block < blockCount; block++) {
      long bitmap = 0;
      for (int index = 0, length = (int) blockLengths[block];
          index < length;
          index++, offset += rows.stride) {
        long value = table[offset + column];
        if (value != Rows.ABSENT) {
          bitmap |= 1L << index;
          values[valueCount++] = value - (table[offset + Rows.TIMESTAMP] & timestampMask);
        }
      }
      bitmaps[block] = bitmap;
    }
    return valueCount;
  }

  /** Returns the factor, such as 100 for millivolts that are measured in steps of 0.1 V. */
  private long divideByCommonFactor(int valueCount) {
    long factor = 0;
    for (int index = 0; index < valueCount && factor != 1; index++) {
      long dividend = Math.abs(values[index]);
      if (dividend < 0) {
        return 1;
      }
      while (factor != 0) {
        long remainder = dividend % factor;
        dividend = factor;
        factor = remainder;
      }
      factor = dividend;
    }
    for (int index = 0; factor > 1 && index < valueCount; index++) {
      values[index] /= factor;
    }
    return Math.max(1, factor);
  }

  /** All arithmetic wraps around, so any values are restored exactly. */
  private void encodeBlock(int block, int start, int end) {
    for (int index = start + 1; index < end; index++) {
      differences[index] = values[index] - values[index - 1];
    }
    ArrayPacker packer = differencePacker.fitValues(differences, start + 1, end);
    steps[block] = packer.minimum;
    if (end - start >= MIN_LINEAR_LENGTH && packer.width > 1) {
      long slope = estimateSlope(start, end);
      for (int index = start; index < end; index++) {
        intercepts[index] = values[index] - slope * (index - start);
      }
      if (interceptPacker.fitValues(intercepts, start, end).countBits() < packer.countBits()) {
        packer = interceptPacker;
        predictors[block] = PageFormat.LINEAR;
        bases[block] = packer.minimum;
        steps[block] = slope;
      }
    }
    widths[block] = packer.width;
    exceptionCounts[block] = packer.exceptionCount;
    if (packer.exceptionCount > 0) {
      residualBits.writeBits(packer.exceptionWidth, PageFormat.WIDTH_BITS);
    }
    packer.writeBits(residualBits);
  }

  /**
   * Returns 0 if the values often fall; otherwise the slope between the means of the two halves.
   */
  private long estimateSlope(int start, int end) {
    if (differencePacker.minimum < 0) {
      return 0;
    }
    int halfLength = (end - start) / 2;
    long rise = 0;
    for (int index = start; index < start + halfLength; index++) {
      rise += values[index + halfLength] - values[index];
    }
    return Math.round((double) rise / (halfLength * halfLength));
  }
}
