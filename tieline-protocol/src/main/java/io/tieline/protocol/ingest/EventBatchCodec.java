package io.tieline.protocol.ingest;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.wire.MalformedDataException;
import io.tieline.protocol.wire.WireReader;
import io.tieline.protocol.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The batch format that a client encodes once, and that is logged and replicated as it is.
 *
 * <p>Each column stores its minimum, then every value's distance from it in the same number of
 * bytes (frame-of-reference coding). A constant or absent column takes two bytes and up. The layout
 * depends only on the headers, so {@link #validate} does not read the values, and a batch that
 * passes it always decodes. See docs/formats/ingest.md.
 */
public final class EventBatchCodec {
  /** The limit on the number of events in a batch. */
  public static final int MAX_EVENT_COUNT = 4096;

  /** The limit on the length of a batch; 4,096 events with 48 full-width fields fit. */
  public static final int MAX_BYTES = 1_720_000;

  private static final int VERSION = 1;
  private static final int WIDTH_MASK = 0x0F;

  /** In a column header: the distance with all bits set means "absent". */
  private static final int HAS_ABSENT = 0x10;

  /** Ends a batch, so that every value can be accessed as eight bytes. */
  private static final int PADDING_BYTES = 7;

  private static final byte[] PADDING = new byte[PADDING_BYTES];
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private EventBatchCodec() {}

  /** Appends {@code events}, at most {@link #MAX_EVENT_COUNT}, to {@code output}. */
  public static void encode(EventColumns events, WireWriter output) {
    int count = events.getCount();
    if (count > MAX_EVENT_COUNT) {
      throw new IllegalArgumentException(
          "batch has " + count + " events; the limit is " + MAX_EVENT_COUNT);
    }
    output.writeByte(VERSION).writeVarLong(events.getTypeIndex());
    output.writeVarLong(events.getFieldCount()).writeVarLong(count);
    for (int column = 0; column < events.getColumnCount(); column++) {
      encodeColumn(events.getColumn(column), count, output);
    }
    output.writeRaw(PADDING, 0, PADDING_BYTES);
  }

  private static void encodeColumn(long[] values, int count, WireWriter output) {
    long minimum = Long.MAX_VALUE;
    long maximum = NULL;
    for (int index = 0; index < count; index++) {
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
    for (int index = 0; index < count; index++) {
      hasAbsent |= values[index] == NULL;
    }
    long highestDistance = maximum - minimum + (hasAbsent ? 1 : 0);
    int width = (Long.SIZE + 7 - Long.numberOfLeadingZeros(highestDistance)) / 8;
    output.writeByte(width | (hasAbsent ? HAS_ABSENT : 0)).writeSignedVarLong(minimum);
    if (width > 0) {
      output.ensureCapacity(count * width + PADDING_BYTES);
      int offset = output.skipBytes(count * width);
      byte[] bytes = output.getArray();
      for (int index = 0; index < count; index++) {
        long value = values[index];
        LONG.set(bytes, offset + index * width, value == NULL ? -1L : value - minimum);
      }
    }
  }

  /**
   * Checks the structure of a batch and returns its event count.
   *
   * @throws MalformedDataException if {@link #decode} would not accept the batch
   */
  public static int validate(byte[] bytes, int offset, int length) {
    WireReader input = openBatch(bytes, offset, length);
    input.readVarInt();
    int fieldCount = input.readIndex(ActorSchema.MAX_FIELD_COUNT + 1);
    int count = input.readIndex(MAX_EVENT_COUNT + 1);
    for (int column = 0; column < EventColumns.FIRST_FIELD + fieldCount; column++) {
      int header = readColumnHeader(input);
      input.readSignedVarLong();
      input.skipBytes(count * (header & WIDTH_MASK));
    }
    if (input.hasRemaining()) {
      throw new MalformedDataException("batch has " + input.getRemaining() + " trailing bytes");
    }
    return count;
  }

  /** Replaces the content of {@code events}. The values are not checked. */
  public static void decode(byte[] bytes, int offset, int length, EventColumns events) {
    WireReader input = openBatch(bytes, offset, length);
    events.reset(
        input.readVarInt(),
        input.readIndex(ActorSchema.MAX_FIELD_COUNT + 1),
        input.readIndex(MAX_EVENT_COUNT + 1));
    for (int column = 0; column < events.getColumnCount(); column++) {
      decodeColumn(input, events.getColumn(column), events.getCount());
    }
  }

  private static void decodeColumn(WireReader input, long[] values, int count) {
    int header = readColumnHeader(input);
    int width = header & WIDTH_MASK;
    boolean hasAbsent = (header & HAS_ABSENT) != 0;
    long minimum = input.readSignedVarLong();
    int offset = input.skipBytes(count * width);
    if (width == 0) {
      Arrays.fill(values, 0, count, hasAbsent ? NULL : minimum);
      return;
    }
    byte[] bytes = input.getArray();
    long mask = -1L >>> (Long.SIZE - 8 * width);
    for (int index = 0; index < count; index++) {
      long distance = (long) LONG.get(bytes, offset + index * width) & mask;
      values[index] = hasAbsent && distance == mask ? NULL : minimum + distance;
    }
  }

  private static WireReader openBatch(byte[] bytes, int offset, int length) {
    if (length <= PADDING_BYTES || length > MAX_BYTES) {
      throw new MalformedDataException(
          "batch has " + length + " bytes; expected 8 to " + MAX_BYTES);
    }
    WireReader input = new WireReader(bytes, offset, length - PADDING_BYTES);
    int version = input.readByte();
    if (version != VERSION) {
      throw new MalformedDataException(
          "batch has format version " + version + "; expected " + VERSION);
    }
    return input;
  }

  private static int readColumnHeader(WireReader input) {
    int header = input.readByte();
    if ((header & ~HAS_ABSENT) > Long.BYTES) {
      throw new MalformedDataException("invalid column header " + header);
    }
    return header;
  }
}
