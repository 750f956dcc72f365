package io.tieline.store;

import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one column of a page. A seal has only a few rows of each series, so the usual path does
 * no work per block.
 */
final class ColumnEncoder {
  private static final int SAMPLE_STEP = 37;

  private final int[] blockFlags;
  private final int[] blockStarts;
  private final long[] values = new long[PageFormat.MAX_ROW_COUNT];

  /** Like {@link #blockFlags}, for the present values of a column that has absent ones. */
  private final int[] presentFlags = new int[PageFormat.MAX_ROW_COUNT];

  private final long[] firstValues = new long[PageFormat.MAX_ROW_COUNT + 1];
  private final long[] differences = new long[PageFormat.MAX_ROW_COUNT + 1];
  private final long[] blockPresences = new long[PageFormat.MAX_ROW_COUNT];
  private final long[] rowPresences = new long[PageFormat.MAX_ROW_COUNT];
  private final ArrayPacker packer = new ArrayPacker();
  private final WireWriter bytes = new WireWriter();

  /** The arrays describe the blocks of each page; see {@link PageEncoder}. */
  ColumnEncoder(int[] blockFlags, int[] blockStarts) {
    this.blockFlags = blockFlags;
    this.blockStarts = blockStarts;
  }

  /** Returns false, and writes nothing, if every value is absent. */
  boolean encodeColumn(PageColumns rows, int column, int blockCount, WireWriter output) {
    long[] source = rows.getColumn(column);
    int rowCount = rows.getCount();
    bytes.reset();
    if (!Arrays.equals(source, 0, rowCount - 1, source, 1, rowCount)) {
      long[] timestamps = rows.getColumn(Rows.TIMESTAMP);
      boolean relative = column != Rows.TIMESTAMP && followsTimestamp(source, timestamps, rowCount);
      copyValues(source, relative ? timestamps : null, rowCount);
      encodeValues(source, rowCount, blockCount, relative);
    } else if (source[0] != Rows.ABSENT) {
      bytes.writeByte(PageFormat.CONSTANT).writeSignedVarLong(source[0]);
    } else {
      return false;
    }
    output.writeVarLong(bytes.getLength()).writeRaw(bytes.getArray(), 0, bytes.getLength());
    return true;
  }

  private void encodeValues(long[] source, int rowCount, int blockCount, boolean relative) {
    boolean hasAbsent = hasAbsentValue(source, rowCount);
    bytes.writeByte(0);
    int count = hasAbsent ? removeAbsentValues(source, blockCount) : rowCount;
    int[] flags = hasAbsent ? presentFlags : blockFlags;
    bytes.writeVarLong(divideByCommonFactor(count));
    boolean usesDifferences = hasSmallDifferences(flags, count);
    if (usesDifferences) {
      int firstCount = computeDifferences(flags, count);
      bytes.writeVarLong(firstCount);
      packer.writeArray(firstValues, 0, firstCount, bytes);
      writeGroups(differences, count - firstCount);
    } else {
      writeGroups(values, count);
    }
    bytes.getArray()[0] =
        (byte)
            ((relative ? PageFormat.RELATIVE : 0)
                | (usesDifferences ? PageFormat.DIFFERENCES : 0)
                | (hasAbsent ? PageFormat.HAS_ABSENT : 0));
  }

  /** Returns whether a sample of the column is smoother after the timestamp is subtracted. */
  private static boolean followsTimestamp(long[] source, long[] timestamps, int rowCount) {
    int savedBitCount = 0;
    for (int row = 2; row < rowCount; row += SAMPLE_STEP) {
      if (source[row] != Rows.ABSENT) {
        long difference = computeSecondDifference(source, row);
        long relativeDifference = difference - computeSecondDifference(timestamps, row);
        savedBitCount +=
            BitWriter.computeWidth(Math.abs(difference))
                - BitWriter.computeWidth(Math.abs(relativeDifference));
      }
    }
    return savedBitCount > 0;
  }

  private static long computeSecondDifference(long[] source, int row) {
    return source[row] - 2 * source[row - 1] + source[row - 2];
  }

  /** Fills {@link #values}, after subtracting any {@code timestamps}. */
  private void copyValues(long[] source, long @Nullable [] timestamps, int rowCount) {
    if (timestamps == null) {
      System.arraycopy(source, 0, values, 0, rowCount);
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      values[row] = source[row] - timestamps[row];
    }
  }

  private static boolean hasAbsentValue(long[] source, int rowCount) {
    long absentBits = 0;
    for (int row = 0; row < rowCount; row++) {
      // Only the absent value and its negation are both negative.
      absentBits |= source[row] & -source[row];
    }
    return absentBits < 0;
  }

  /** Writes which rows have a value, and returns their number. */
  private int removeAbsentValues(long[] source, int blockCount) {
    int count = 0;
    int rowPresenceCount = 0;
    for (int block = 0; block < blockCount; block++) {
      int startCount = count;
      for (int row = blockStarts[block]; row < blockStarts[block + 1]; row++) {
        long value = source[row];
        int presence = (int) (~(value & -value) >>> (Long.SIZE - 1));
        values[count] = values[row];
        presentFlags[count] = count == startCount ? 1 : 0;
        rowPresences[rowPresenceCount + row - blockStarts[block]] = presence;
        count += presence;
      }
      int length = blockStarts[block + 1] - blockStarts[block];
      boolean isMixed = count != startCount && count - startCount != length;
      rowPresenceCount += isMixed ? length : 0;
      blockPresences[block] =
          isMixed
              ? PageFormat.SOME_PRESENT
              : count == startCount ? PageFormat.NONE_PRESENT : PageFormat.ALL_PRESENT;
    }
    packer.writeArray(blockPresences, 0, blockCount, bytes);
    packer.writeArray(rowPresences, 0, rowPresenceCount, bytes.writeVarLong(rowPresenceCount));
    bytes.writeVarLong(count);
    return count;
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

  /** Returns whether a sample of the differences within blocks varies less than the values do. */
  private boolean hasSmallDifferences(int[] flags, int count) {
    int savedBitCount = 0;
    int previous = -1;
    for (int index = 1; index < count; index += flags[index] == 0 ? 1 + count / SAMPLE_STEP : 1) {
      if (flags[index] == 0) {
        if (previous > 0) {
          long change = values[index] - values[previous];
          savedBitCount +=
              BitWriter.computeWidth(Math.abs(change))
                  - BitWriter.computeWidth(
                      Math.abs(change - values[index - 1] + values[previous - 1]));
        }
        previous = index;
      }
    }
    return savedBitCount > 0;
  }

  /** Returns the number of first values. All arithmetic wraps around, so any value is restored. */
  private int computeDifferences(int[] flags, int count) {
    int firstCount = 0;
    long previous = 0;
    for (int index = 0; index < count; index++) {
      long value = values[index];
      firstValues[firstCount] = value;
      differences[index - firstCount] = value - previous;
      firstCount += flags[index];
      previous = value;
    }
    return firstCount;
  }

  private void writeGroups(long[] source, int count) {
    for (int start = 0; start < count; start += PageFormat.GROUP_LENGTH) {
      packer.writeArray(source, start, Math.min(count, start + PageFormat.GROUP_LENGTH), bytes);
    }
  }
}
