package io.tieline.protocol.ingest;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The batch format that a client encodes once, and that is logged and replicated without decoding.
 *
 * <p>Each column stores its minimum, then every value's distance from it in the same number of bits
 * (frame-of-reference coding). A constant or absent column takes two bytes and up. The layout
 * depends only on the headers, so {@link #validate} does not read the values, and a batch that
 * passes it always decodes. See docs/formats/ingest.md.
 */
public final class EventBatchCodec {
  /** The limit on the number of events in a batch. */
  public static final int MAX_EVENT_COUNT = 100_000;

  /**
   * The limit on a router's unanswered current events of one source, and on its unanswered
   * backfill.
   */
  public static final int MAX_UNANSWERED_EVENTS_PER_SOURCE = 4096;

  /** The limit on the length of a batch. */
  public static final int MAX_BYTES = 1_720_000;

  static final int VERSION = 3;

  /** In the first byte of version 2; see {@link EventBatchReader#isIncomplete}. */
  static final int INCOMPLETE = 0x80;

  /** Two such values fit in eight bytes at any bit offset. Wider ones have whole bytes. */
  static final int MAX_UNALIGNED_WIDTH = 28;

  /** In a column header: the distance with all bits set means "absent". */
  static final int HAS_ABSENT = 0x80;

  /** Ends a batch, so that every value can be accessed as eight bytes. */
  static final int PADDING_BYTES = 7;

  private static final byte[] PADDING = new byte[PADDING_BYTES];
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private EventBatchCodec() {}

  /** Appends {@code events}, which must fit in one batch, to {@code output}. */
  public static void encode(EventColumns events, WireWriter output) {
    if (!encodeRange(events, 0, events.getCount(), output)) {
      throw new IllegalArgumentException(
          events.getCount()
              + " events exceed a batch's limit of "
              + MAX_EVENT_COUNT
              + " events or "
              + MAX_BYTES
              + " bytes");
    }
  }

  /** Appends a range of {@code events}, and returns whether that batch is within the limits. */
  static boolean encodeRange(EventColumns events, int start, int end, WireWriter output) {
    int initialLength = output.getLength();
    output.writeByte(VERSION).writeVarLong(events.getTypeIndex());
    output.writeVarLong(events.getFieldCount()).writeVarLong(end - start);
    for (int column = 0; column < events.getColumnCount(); column++) {
      encodeColumn(events.getColumn(column), start, end, output);
      if (output.getLength() - initialLength > MAX_BYTES - PADDING_BYTES) {
        return false;
      }
    }
    output.writeRaw(PADDING, 0, PADDING_BYTES);
    return end - start <= MAX_EVENT_COUNT;
  }

  private static void encodeColumn(long[] values, int start, int end, WireWriter output) {
    int count = end - start;
    long minimum = Long.MAX_VALUE;
    long maximum = NULL;
    for (int index = start; index < end; index++) {
      // NULL - 1 wraps to the highest value, which keeps absent values out of the minimum.
      minimum = Math.min(minimum, values[index] - 1);
      maximum = Math.max(maximum, values[index]);
    }
    if (maximum == NULL) {
      output.writeByte(HAS_ABSENT).writeSignedVarLong(0);
      return;
    }
    minimum++;
    boolean hasAbsent = false;
    for (int index = start; index < end; index++) {
      hasAbsent |= values[index] == NULL;
    }
    long highestDistance = maximum - minimum + (hasAbsent ? 1 : 0);
    int width = roundWidth(Long.SIZE - Long.numberOfLeadingZeros(highestDistance));
    output.writeByte(width | (hasAbsent ? HAS_ABSENT : 0)).writeSignedVarLong(minimum);
    int length = getColumnLength(count, width);
    output.ensureCapacity(length + PADDING_BYTES);
    int offset = output.skipBytes(length);
    byte[] bytes = output.getArray();
    if (width > MAX_UNALIGNED_WIDTH) {
      for (int index = start; index < end; index++, offset += width / Byte.SIZE) {
        LONG.set(bytes, offset, values[index] == NULL ? -1L : values[index] - minimum);
      }
    } else if (width > 0) {
      packValues(values, start, end, minimum, width, bytes, offset);
    }
  }

  private static void packValues(
      long[] values, int start, int end, long minimum, int width, byte[] bytes, int offset) {
    long mask = getMask(width);
    long pendingBits = 0;
    int pendingCount = 0;
    int index = start;
    for (; index < end - 1; index += 2) {
      long second = values[index + 1] == NULL ? mask : values[index + 1] - minimum;
      long first = values[index] == NULL ? mask : values[index] - minimum;
      pendingBits |= (first | second << width) << pendingCount;
      LONG.set(bytes, offset, pendingBits);
      pendingCount += 2 * width;
      offset += pendingCount >>> 3;
      pendingBits >>>= pendingCount & ~7;
      pendingCount &= 7;
    }
    if (index < end) {
      long last = values[index] == NULL ? mask : values[index] - minimum;
      LONG.set(bytes, offset, pendingBits | last << pendingCount);
    }
  }

  /** Returns the least valid width for a distance of {@code bitCount} bits. */
  static int roundWidth(int bitCount) {
    return bitCount <= MAX_UNALIGNED_WIDTH ? bitCount : (bitCount + 7) & ~7;
  }

  static int getColumnLength(int count, int width) {
    return (count * width + 7) >>> 3;
  }

  /** Returns the highest distance that {@code width} bits can hold. */
  static long getMask(int width) {
    return width == 0 ? 0 : -1L >>> (Long.SIZE - width);
  }

  /**
   * Checks the structure of a batch and returns its event count.
   *
   * @throws MalformedDataException if {@link #decode} would not accept the batch
   */
  public static int validate(ByteBuffer batch) {
    return new EventBatchReader().openBatch(batch).getCount();
  }

  /** Replaces the content of {@code events}. The values are not checked. */
  public static void decode(byte[] bytes, int offset, int length, EventColumns events) {
    EventBatchReader reader =
        new EventBatchReader().openBatch(ByteBuffer.wrap(bytes).slice(offset, length));
    reader.decodeEvents(0, reader.getCount(), events);
  }
}
