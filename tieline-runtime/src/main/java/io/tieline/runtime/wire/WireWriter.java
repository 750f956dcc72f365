package io.tieline.runtime.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A growable, reusable output buffer. Fixed-width values are little-endian; varints are LEB128. */
public final class WireWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int length;
  private @Nullable StateCapture capture;

  public WireWriter() {
    this(128);
  }

  public WireWriter(int capacity) {
    bytes = new byte[capacity];
  }

  WireWriter(StateCapture capture) {
    this();
    this.capture = capture;
  }

  /**
   * Runs {@code section} now, or later on another thread if this writer belongs to a {@link
   * StateCapture}. It may read only immutable objects and results of {@link #freezeValues}.
   */
  public WireWriter writeLater(Consumer<WireWriter> section) {
    if (capture == null) {
      section.accept(this);
    } else {
      capture.addSection(section);
    }
    return this;
  }

  /**
   * Returns an array that has the present first {@code count} of {@code values} when a section
   * runs. All calls for one array must pass the same {@code count}.
   */
  public long[] freezeValues(long[] values, int count) {
    return capture == null ? values : capture.copyValues(values, count);
  }

  public WireWriter reset() {
    length = 0;
    return this;
  }

  /** Drops what was written after the first {@code newLength} bytes. */
  public void truncate(int newLength) {
    length = Math.min(length, newLength);
  }

  public int getLength() {
    return length;
  }

  /** Returns the backing array, which is valid up to {@link #getLength} until the next write. */
  public byte[] getArray() {
    return bytes;
  }

  /** Returns a view of the bytes, which is valid until the next write. */
  public ByteBuffer toBuffer() {
    return ByteBuffer.wrap(bytes, 0, length);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, length);
  }

  public WireWriter writeByte(int value) {
    ensureCapacity(1);
    bytes[length++] = (byte) value;
    return this;
  }

  public WireWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public WireWriter writeInt(int value) {
    ensureCapacity(Integer.BYTES);
    INT.set(bytes, length, value);
    length += Integer.BYTES;
    return this;
  }

  /** Overwrites four bytes that were written earlier. */
  public void setInt(int offset, int value) {
    INT.set(bytes, offset, value);
  }

  public WireWriter writeLong(long value) {
    ensureCapacity(Long.BYTES);
    LONG.set(bytes, length, value);
    length += Long.BYTES;
    return this;
  }

  /** Writes the low {@code byteCount} bytes of {@code value}; from 0 to 8. */
  public WireWriter writeUnsigned(long value, int byteCount) {
    ensureCapacity(Long.BYTES);
    LONG.set(bytes, length, value);
    length += byteCount;
    return this;
  }

  /** Writes an unsigned varint; a negative value takes ten bytes. */
  public WireWriter writeVarLong(long value) {
    ensureCapacity(10);
    byte[] output = bytes;
    int offset = length;
    while ((value & ~0x7FL) != 0) {
      output[offset++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    output[offset] = (byte) value;
    length = offset + 1;
    return this;
  }

  /** Writes a zigzag varint. */
  public WireWriter writeSignedVarLong(long value) {
    return writeVarLong((value << 1) ^ (value >> 63));
  }

  /** Writes bytes without a length prefix. */
  public WireWriter writeRaw(byte[] source, int offset, int count) {
    ensureCapacity(count);
    System.arraycopy(source, offset, bytes, length, count);
    length += count;
    return this;
  }

  /** Writes {@code source} from index 0 to its limit, without a length prefix. */
  public WireWriter writeRaw(ByteBuffer source) {
    int offset = skipBytes(source.limit());
    source.get(0, bytes, offset, source.limit());
    return this;
  }

  /** Writes fixed-width values without a length prefix, as one bulk copy. */
  public WireWriter writeLongs(long[] source, int offset, int count) {
    int byteCount = Math.multiplyExact(count, Long.BYTES);
    ensureCapacity(byteCount);
    ByteBuffer.wrap(bytes, length, byteCount)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .put(source, offset, count);
    length += byteCount;
    return this;
  }

  public WireWriter writeBytes(byte[] source) {
    return writeVarLong(source.length).writeRaw(source, 0, source.length);
  }

  public WireWriter writeString(String text) {
    return writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  public <T> WireWriter writeList(Collection<T> elements, BiConsumer<WireWriter, T> elementWriter) {
    writeVarLong(elements.size());
    for (T element : elements) {
      elementWriter.accept(this, element);
    }
    return this;
  }

  /** Adds {@code count} bytes that the caller fills in, and returns the offset of the first. */
  public int skipBytes(int count) {
    ensureCapacity(count);
    length += count;
    return length - count;
  }

  /** Makes room for {@code count} more bytes. */
  public void ensureCapacity(int count) {
    if (bytes.length - length < count) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(length, count), bytes.length * 2));
    }
  }
}
