package io.tieline.protocol.ingest;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.protocol.ingest.EventBatchCodec.HAS_ABSENT;
import static io.tieline.protocol.ingest.EventBatchCodec.MAX_BYTES;
import static io.tieline.protocol.ingest.EventBatchCodec.PADDING_BYTES;
import static io.tieline.protocol.ingest.EventBatchCodec.WIDTH_MASK;

import io.tieline.api.ActorSchema;
import io.tieline.api.EventField;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A reusable flyweight over one batch in the format of {@link EventBatchCodec}. It decodes any
 * range of events, so a large batch can pass through buffers that stay in the first-level cache.
 */
public final class EventBatchReader {
  private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);
  private static final int CACHE_LINE_BYTES = 64;

  /** A logged batch is no longer in the cache, and its columns are loaded in parts of this size. */
  private static final int LOAD_EVENT_COUNT = 4096;

  /** Keeps the compiler from removing the loads of {@link #loadBytes}. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  private ByteBuffer bytes = NO_BYTES;
  private int typeIndex;
  private int columnCount;
  private int count;

  // By column.
  private int[] headers = new int[0];
  private int[] valueOffsets = new int[0];
  private long[] minimums = new long[0];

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
    WireReader input = new WireReader(batchBytes.slice(0, length - PADDING_BYTES));
    int version = input.readByte();
    if (version != EventBatchCodec.VERSION) {
      throw new MalformedDataException(
          "batch has format version " + version + "; expected " + EventBatchCodec.VERSION);
    }
    bytes = batchBytes.order(ByteOrder.LITTLE_ENDIAN);
    typeIndex = input.readVarInt();
    columnCount = EventColumns.FIRST_FIELD + input.readIndex(ActorSchema.MAX_FIELD_COUNT + 1);
    count = input.readIndex(EventBatchCodec.MAX_EVENT_COUNT + 1);
    readColumnHeaders(input);
    if (input.hasRemaining()) {
      throw new MalformedDataException("batch has " + input.getRemaining() + " trailing bytes");
    }
    return this;
  }

  private void readColumnHeaders(WireReader input) {
    if (columnCount > headers.length) {
      headers = new int[columnCount];
      valueOffsets = new int[columnCount];
      minimums = new long[columnCount];
    }
    for (int column = 0; column < columnCount; column++) {
      headers[column] = input.readByte();
      if ((headers[column] & ~HAS_ABSENT) > Long.BYTES) {
        throw new MalformedDataException("invalid column header " + headers[column]);
      }
      minimums[column] = input.readSignedVarLong();
      valueOffsets[column] = input.skipBytes(count * getWidth(column));
    }
  }

  /** Lets the collector free the batch's bytes. */
  public void closeBatch() {
    bytes = NO_BYTES;
  }

  public int getTypeIndex() {
    return typeIndex;
  }

  public int getCount() {
    return count;
  }

  int getFieldCount() {
    return columnCount - EventColumns.FIRST_FIELD;
  }

  /** Replaces the content of {@code events} by a range of the batch. The values are not checked. */
  public void decodeEvents(int start, int end, EventColumns events) {
    events.reset(typeIndex, getFieldCount(), end - start);
    for (int column = 0; column < columnCount; column++) {
      decodeColumn(column, start, end - start, events.getColumn(column));
    }
  }

  /** Writes the handles of a range of the batch to the start of {@code handles}. */
  public void decodeHandles(int start, int end, long[] handles) {
    decodeColumn(EventColumns.HANDLE, start, end - start, handles);
  }

  private void decodeColumn(int column, int start, int valueCount, long[] values) {
    int width = getWidth(column);
    boolean hasAbsent = hasAbsent(column);
    long minimum = minimums[column];
    if (width == 0) {
      Arrays.fill(values, 0, valueCount, hasAbsent ? NULL : minimum);
      return;
    }
    int offset = valueOffsets[column] + start * width;
    if (start % LOAD_EVENT_COUNT == 0) {
      loadBytes(offset, width * Math.min(LOAD_EVENT_COUNT, count - start));
    }
    // With a constant width, the compiler unrolls the loop and removes its range checks.
    switch (width) {
      case 1 -> unpackValues(bytes, offset, 1, minimum, values, valueCount);
      case 2 -> unpackValues(bytes, offset, 2, minimum, values, valueCount);
      case 3 -> unpackValues(bytes, offset, 3, minimum, values, valueCount);
      case 4 -> unpackValues(bytes, offset, 4, minimum, values, valueCount);
      default -> unpackValues(bytes, offset, width, minimum, values, valueCount);
    }
    long mask = getMask(width);
    for (int index = 0; hasAbsent && index < valueCount; index++) {
      values[index] = values[index] == minimum + mask ? NULL : values[index];
    }
  }

  /** Reads from each cache line of a range, so that the misses overlap. */
  private void loadBytes(int offset, int length) {
    int sum = 0;
    for (int position = offset; position < offset + length; position += CACHE_LINE_BYTES) {
      sum += bytes.get(position);
    }
    loadedSum = sum;
  }

  private static void unpackValues(
      ByteBuffer input, int offset, int width, long minimum, long[] values, int valueCount) {
    long mask = getMask(width);
    for (int index = 0; index < valueCount; index++) {
      values[index] = minimum + (input.getLong(offset + index * width) & mask);
    }
  }

  /** Returns whether the header alone shows that every value of a column is present and valid. */
  boolean isWithinRange(int column, EventField field) {
    long minimum = minimums[column];
    return !hasAbsent(column)
        && minimum != NULL
        && minimum >= field.minimum()
        && minimum <= field.maximum()
        && Long.compareUnsigned(getMask(getWidth(column)), field.maximum() - minimum) <= 0;
  }

  private int getWidth(int column) {
    return headers[column] & WIDTH_MASK;
  }

  private boolean hasAbsent(int column) {
    return (headers[column] & HAS_ABSENT) != 0;
  }

  /** Returns the highest distance that {@code width} bytes can hold. */
  private static long getMask(int width) {
    return width == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * width);
  }
}
