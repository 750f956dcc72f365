package io.tieline.protocol.ingest;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.protocol.ingest.EventBatchCodec.HAS_ABSENT;
import static io.tieline.protocol.ingest.EventBatchCodec.MAX_BYTES;
import static io.tieline.protocol.ingest.EventBatchCodec.PADDING_BYTES;
import static io.tieline.protocol.ingest.EventBatchCodec.getColumnLength;
import static io.tieline.protocol.ingest.EventBatchCodec.getMask;

import io.tieline.api.ActorSchema;
import io.tieline.api.EventField;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable flyweight over one batch in the format of {@link EventBatchCodec}. It decodes any
 * range of events, so a large batch can pass through buffers that stay in the first-level cache.
 */
public final class EventBatchReader {
  private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);
  private static final int CACHE_LINE_BYTES = 64;
  private static final int VERSION_1_HAS_ABSENT = 0x10;

  /** The first format version with the column {@code measured_ms}. */
  private static final int MEASURED_TIME_VERSION = 3;

  /** Columns are loaded and sorted in parts of this many values. */
  private static final int PART_VALUE_COUNT = 4096;

  /** Keeps the compiler from removing the loads of {@link #loadValues}. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  private ByteBuffer bytes = NO_BYTES;
  private int typeIndex;
  private int columnCount;
  private int count;
  private boolean incomplete;

  // By column.
  private int[] headers = new int[0];
  private int[] valueOffsets = new int[0];
  private long[] minimums = new long[0];
  private int[] firstPlanes = new int[1];

  /**
   * Reads the headers of the batch from index 0 to the limit of {@code batchBytes}.
   *
   * @throws MalformedDataException if the batch is malformed; no later call throws
   */
  public EventBatchReader openBatch(ByteBuffer batchBytes) {
    int length = batchBytes.limit();
    if (length <= PADDING_BYTES || length > MAX_BYTES) {
      throw new MalformedDataException(
          "batch has " + length + " bytes; expected 8 to " + MAX_BYTES);
    }
    WireReader input = new WireReader(batchBytes);
    int firstByte = input.readByte();
    int version = firstByte & ~EventBatchCodec.INCOMPLETE;
    incomplete = version != firstByte;
    if (version < 1 || version > EventBatchCodec.VERSION) {
      throw new MalformedDataException(
          "batch has format version " + version + "; expected 1 to " + EventBatchCodec.VERSION);
    }
    bytes = batchBytes.order(ByteOrder.LITTLE_ENDIAN);
    typeIndex = input.readVarInt();
    columnCount = EventColumns.FIRST_FIELD + input.readIndex(ActorSchema.MAX_FIELD_COUNT + 1);
    count = input.readIndex(EventBatchCodec.MAX_EVENT_COUNT + 1);
    readColumnHeaders(input, version);
    if (input.getRemaining() != PADDING_BYTES) {
      throw new MalformedDataException(
          "batch has " + input.getRemaining() + " trailing bytes; expected " + PADDING_BYTES);
    }
    return this;
  }

  private void readColumnHeaders(WireReader input, int version) {
    if (columnCount > headers.length) {
      headers = new int[columnCount];
      valueOffsets = new int[columnCount];
      minimums = new long[columnCount];
      firstPlanes = new int[columnCount + 1];
    }
    for (int column = 0; column < columnCount; column++) {
      boolean isEncoded = column != EventColumns.MEASURED_TIME || version >= MEASURED_TIME_VERSION;
      headers[column] = isEncoded ? parseHeader(input.readByte(), version) : HAS_ABSENT;
      minimums[column] = isEncoded ? input.readSignedVarLong() : 0;
      valueOffsets[column] = input.skipBytes(getColumnLength(count, getWidth(column)));
      firstPlanes[column + 1] =
          firstPlanes[column] + (getWidth(column) + Integer.SIZE - 1) / Integer.SIZE;
    }
  }

  /** Format version 1 has the width in bytes, and another bit for absent values. */
  private static int parseHeader(int header, int version) {
    int absentFlag = version == 1 ? VERSION_1_HAS_ABSENT : HAS_ABSENT;
    int width = (header & ~absentFlag) * (version == 1 ? Byte.SIZE : 1);
    if (width > Long.SIZE || width != EventBatchCodec.roundWidth(width)) {
      throw new MalformedDataException("invalid column header " + header);
    }
    return width | ((header & absentFlag) != 0 ? HAS_ABSENT : 0);
  }

  /** Lets the collector free the batch's bytes. */
  public void closeBatch() {
    bytes = NO_BYTES;
  }

  public int getTypeIndex() {
    return typeIndex;
  }

  /** Returns whether the client of a version 2 batch had refused events between these. */
  public boolean isIncomplete() {
    return incomplete;
  }

  public int getCount() {
    return count;
  }

  /** Returns whether any event may have a {@code measured_ms}. */
  public boolean hasMeasuredTimes() {
    return headers[EventColumns.MEASURED_TIME] != HAS_ABSENT;
  }

  public int getFieldCount() {
    return columnCount - EventColumns.FIRST_FIELD;
  }

  /** Replaces the content of {@code events} by a range of the batch. The values are not checked. */
  public void decodeEvents(int start, int end, EventColumns events) {
    events.reset(typeIndex, getFieldCount(), end - start);
    for (int column = 0; column < columnCount; column++) {
      decodeColumn(column, null, start, end - start, events.getColumn(column), 0);
    }
  }

  /** Decodes only the handles, into the start of {@code handles}. They are not checked. */
  public void decodeHandles(long[] handles) {
    decodeColumn(EventColumns.HANDLE, null, 0, count, handles, 0);
  }

  /** Like {@link #decodeHandles}, for the timestamps. */
  public void decodeTimestamps(long[] timestampsMs) {
    decodeColumn(EventColumns.TIMESTAMP, null, 0, count, timestampsMs, 0);
  }

  /** Like {@link #decodeHandles}, for the sequences. */
  public void decodeSequences(long[] sequences) {
    decodeColumn(EventColumns.SEQUENCE, null, 0, count, sequences, 0);
  }

  /** {@code words} is the result of {@link #sortColumns}; null keeps the order of the batch. */
  void decodeColumn(
      int column,
      int @Nullable [] words,
      int start,
      int valueCount,
      long[] values,
      int valueOffset) {
    int end = valueOffset + valueCount;
    if (column >= columnCount || getWidth(column) == 0) {
      boolean absent = column >= columnCount || hasAbsent(column);
      Arrays.fill(values, valueOffset, end, absent ? NULL : minimums[column]);
      return;
    }
    if (words != null) {
      widenWords(column, words, start, valueCount, values, valueOffset);
    } else {
      if (start % PART_VALUE_COUNT == 0 && valueCount > 1) {
        loadValues(column, start, Math.min(count, start + PART_VALUE_COUNT));
      }
      unpackValues(column, start, valueCount, values, valueOffset);
    }
    if (hasAbsent(column)) {
      long absentValue = minimums[column] + getMask(getWidth(column));
      for (int index = valueOffset; index < end; index++) {
        values[index] = values[index] == absentValue ? NULL : values[index];
      }
    }
  }

  private void unpackValues(int column, int start, int valueCount, long[] values, int valueOffset) {
    ByteBuffer input = bytes;
    int width = getWidth(column);
    int bitOffset = valueOffsets[column] * Byte.SIZE + start * width;
    long minimum = minimums[column];
    long mask = getMask(width);
    int index = valueOffset;
    int end = valueOffset + valueCount;
    int pairEnd = width <= EventBatchCodec.MAX_UNALIGNED_WIDTH ? end - 1 : 0;
    for (; index < pairEnd; index += 2, bitOffset += 2 * width) {
      long bits = readBits(input, bitOffset);
      values[index] = minimum + (bits & mask);
      values[index + 1] = minimum + (bits >>> width & mask);
    }
    for (; index < end; index++, bitOffset += width) {
      values[index] = minimum + (readBits(input, bitOffset) & mask);
    }
  }

  private static long readBits(ByteBuffer input, int bitOffset) {
    return input.getLong(bitOffset >>> 3) >>> (bitOffset & 7);
  }

  /**
   * Copies the columns to {@code words} in the order of the indexes in {@code order}, with one word
   * per value of up to four bytes and two planes of words for wider ones. One column and the order
   * fit in the second-level cache, which they would not beside the rows that the events change.
   */
  void sortColumns(int[] order, int[] words) {
    for (int column = 0; column < columnCount; column++) {
      loadValues(column, 0, count);
      for (int plane = firstPlanes[column]; plane < firstPlanes[column + 1]; plane++) {
        int bitOffset =
            valueOffsets[column] * Byte.SIZE + (plane - firstPlanes[column]) * Integer.SIZE;
        for (int start = 0; start < count; start += PART_VALUE_COUNT) {
          gatherWords(bitOffset, getWidth(column), order, start, words, plane * count);
        }
      }
    }
  }

  /** Returns the length that {@link #sortColumns} needs. */
  int getWordCount() {
    return firstPlanes[columnCount] * count;
  }

  private void gatherWords(
      int bitOffset, int width, int[] order, int start, int[] words, int wordOffset) {
    ByteBuffer input = bytes;
    for (int index = start, end = Math.min(count, start + PART_VALUE_COUNT); index < end; index++) {
      words[wordOffset + index] = (int) readBits(input, bitOffset + order[index] * width);
    }
  }

  private void widenWords(
      int column, int[] words, int start, int valueCount, long[] values, int valueOffset) {
    int wordOffset = firstPlanes[column] * count + start;
    long minimum = minimums[column];
    long mask = getMask(getWidth(column));
    long lowMask = mask & getMask(Integer.SIZE);
    for (int index = 0; index < valueCount; index++) {
      values[valueOffset + index] = minimum + (words[wordOffset + index] & lowMask);
    }
    for (int index = 0; mask != lowMask && index < valueCount; index++) {
      values[valueOffset + index] +=
          (long) words[wordOffset + count + index] << Integer.SIZE & mask;
    }
  }

  /** Reads from each cache line of a range, so that the misses overlap. */
  private void loadValues(int column, int start, int end) {
    int endOffset = valueOffsets[column] + getColumnLength(end, getWidth(column));
    int sum = 0;
    for (int position = valueOffsets[column] + getColumnLength(start, getWidth(column));
        position < endOffset;
        position += CACHE_LINE_BYTES) {
      sum += bytes.get(position);
    }
    loadedSum = sum;
  }

  /** Returns whether the header alone shows that every value of a column is valid. */
  boolean isWithinRange(int column, EventField field) {
    long minimum = minimums[column];
    if (hasAbsent(column) && getWidth(column) == 0) {
      return !field.required();
    }
    return !(hasAbsent(column) && field.required())
        && minimum != NULL
        && minimum >= field.minimum()
        && minimum <= field.maximum()
        && Long.compareUnsigned(getMask(getWidth(column)), field.maximum() - minimum) <= 0;
  }

  /** Returns false if the header alone shows that no timestamp exceeds {@code limitMs}. */
  public boolean mayHaveTimestampAbove(long limitMs) {
    long minimum = minimums[EventColumns.TIMESTAMP];
    return minimum > limitMs
        || Long.compareUnsigned(getMask(getWidth(EventColumns.TIMESTAMP)), limitMs - minimum) > 0;
  }

  /** Returns false if the header alone shows that each timestamp is within the included bounds. */
  public boolean mayHaveTimestampOutside(long fromMs, long toMs) {
    return minimums[EventColumns.TIMESTAMP] < fromMs || mayHaveTimestampAbove(toMs);
  }

  private int getWidth(int column) {
    return headers[column] & ~HAS_ABSENT;
  }

  boolean hasAbsent(int column) {
    return (headers[column] & HAS_ABSENT) != 0;
  }
}
