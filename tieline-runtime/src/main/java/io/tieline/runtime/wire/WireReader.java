package io.tieline.runtime.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link WireWriter} wrote. Truncated or out-of-range input throws {@link
 * MalformedDataException}. The input is an array, or a buffer that may be off the heap.
 */
public final class WireReader {
  private static final byte[] NO_BYTES = {};

  /** The input, unless {@link #buffer} is set. */
  private byte[] bytes;

  private @Nullable ByteBuffer buffer;
  private final int limit;
  private int position;

  public WireReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public WireReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    position = offset;
    limit = offset + length;
  }

  /** Reads {@code input} in place, from index 0 to its limit. Its position does not change. */
  public WireReader(ByteBuffer input) {
    this(NO_BYTES, 0, input.limit());
    buffer = input.order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns a reader with its own position, over the remaining bytes. */
  public WireReader createDuplicate() {
    WireReader duplicate = new WireReader(bytes, position, limit - position);
    duplicate.buffer = buffer;
    return duplicate;
  }

  /** Returns the input as an array. For a buffer, the first call copies all of it. */
  public byte[] getArray() {
    if (buffer != null) {
      bytes = new byte[limit];
      buffer.get(0, bytes);
      buffer = null;
    }
    return bytes;
  }

  /** Returns the offset of the next byte in {@link #getArray}. */
  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Skips {@code count} bytes and returns the offset of the first. */
  public int skipBytes(long count) {
    if (count < 0 || count > limit - position) {
      throw new MalformedDataException(
          "expected " + count + " bytes, but " + getRemaining() + " remain");
    }
    int offset = position;
    position += (int) count;
    return offset;
  }

  /** Reads an unsigned byte. */
  public int readByte() {
    return getByte(skipBytes(1)) & 0xFF;
  }

  private byte getByte(int offset) {
    return buffer == null ? bytes[offset] : buffer.get(offset);
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    int offset = skipBytes(Integer.BYTES);
    return buffer == null ? (int) WireWriter.INT.get(bytes, offset) : buffer.getInt(offset);
  }

  public long readLong() {
    int offset = skipBytes(Long.BYTES);
    return buffer == null ? (long) WireWriter.LONG.get(bytes, offset) : buffer.getLong(offset);
  }

  /** Reads an unsigned value of {@code byteCount} bytes; from 0 to 8. */
  public long readUnsigned(int byteCount) {
    int offset = skipBytes(byteCount);
    long word =
        offset + Long.BYTES <= bytes.length
            ? (long) WireWriter.LONG.get(bytes, offset)
            : (long) WireWriter.LONG.get(Arrays.copyOfRange(bytes, offset, offset + Long.BYTES), 0);
    return byteCount == 0 ? 0 : word & (-1L >>> (Long.SIZE - byteCount * Byte.SIZE));
  }

  public long readVarLong() {
    long value = 0;
    int offset = position;
    for (int shift = 0; shift < Long.SIZE && offset < limit; shift += 7) {
      byte next = getByte(offset++);
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        position = offset;
        return value;
      }
    }
    throw new MalformedDataException("varint at offset " + position + " is truncated or too long");
  }

  public long readSignedVarLong() {
    long value = readVarLong();
    return (value >>> 1) ^ -(value & 1);
  }

  /** Reads a varint between 0 and {@link Integer#MAX_VALUE}. */
  public int readVarInt() {
    return readIndex(1L << 31);
  }

  /** Reads a varint that is at least 0 and below {@code bound}. */
  public int readIndex(long bound) {
    long value = readVarLong();
    if (value < 0 || value >= bound) {
      throw new MalformedDataException("expected a value below " + bound + ", got " + value);
    }
    return (int) value;
  }

  /** Reads the size of a collection whose elements take at least one byte each. */
  public int readCount() {
    return readIndex(getRemaining());
  }

  /** Reads an ordinal that was written as a varint. */
  public <T> T readEnum(T[] values) {
    return values[readIndex(values.length)];
  }

  public byte[] readRaw(int count) {
    int offset = skipBytes(count);
    if (buffer == null) {
      return Arrays.copyOfRange(bytes, offset, offset + count);
    }
    byte[] copy = new byte[count];
    buffer.get(offset, copy);
    return copy;
  }

  /** Returns the next {@code count} bytes as a little-endian buffer, without copying them. */
  public ByteBuffer readBuffer(long count) {
    int offset = skipBytes(count);
    return (buffer == null ? ByteBuffer.wrap(bytes) : buffer)
        .slice(offset, (int) count)
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  public void readLongs(long[] destination, int offset, int count) {
    readBuffer((long) count * Long.BYTES).asLongBuffer().get(destination, offset, count);
  }

  public byte[] readBytes() {
    return readRaw(readVarInt());
  }

  public String readString() {
    int count = readVarInt();
    return buffer == null
        ? new String(bytes, skipBytes(count), count, StandardCharsets.UTF_8)
        : new String(readRaw(count), StandardCharsets.UTF_8);
  }

  public <T> List<T> readList(Function<WireReader, T> elementReader) {
    int count = readCount();
    List<T> elements = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      elements.add(elementReader.apply(this));
    }
    return Collections.unmodifiableList(elements);
  }
}
