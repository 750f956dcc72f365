package io.tieline.engine.partition.snapshot;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * Encodes a snapshot as its differences from an earlier one, the <i>base</i>. Any thread may call
 * it.
 *
 * <p>It knows only the headers of {@link RowCodec}'s arrays, which divide both snapshots into pairs
 * of sections. Arrays go through {@link RowDeltaCodec}, and the bytes between them become literals
 * and copies from the base. Other data can imitate a header, so verify the result's checksum.
 */
public final class SnapshotDelta {
  private static final int MIN_COPY_BYTES = 16;
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private SnapshotDelta() {}

  /** Throws {@link MalformedDataException} if either snapshot has a false header. */
  public static byte[] encodeDelta(WireReader base, WireReader target) {
    WireWriter output = new WireWriter(target.getRemaining() / 2);
    while (true) {
      encodeBytes(readUntilHeader(base), readUntilHeader(target), output);
      output.writeBoolean(target.hasRemaining());
      if (!target.hasRemaining()) {
        return compressBytes(output);
      }
      RowDeltaCodec.encodeRows(base, target, output);
    }
  }

  /** Throws {@link MalformedDataException} unless the result has {@code targetLength} bytes. */
  public static byte[] applyDelta(WireReader base, byte[] delta, int targetLength) {
    WireReader input = decompressBytes(delta);
    WireWriter output = new WireWriter(targetLength);
    decodeBytes(readUntilHeader(base), input, output, targetLength);
    while (input.readBoolean() && output.getLength() < targetLength) {
      RowDeltaCodec.decodeRows(base, input, output);
      decodeBytes(readUntilHeader(base), input, output, targetLength);
    }
    if (output.getLength() != targetLength) {
      throw new MalformedDataException(
          "a delta gives " + output.getLength() + " bytes; expected " + targetLength);
    }
    return output.getArray().length == targetLength ? output.getArray() : output.toByteArray();
  }

  private static WireReader readUntilHeader(WireReader input) {
    byte[] bytes = input.getArray();
    int start = input.skipBytes(0);
    int limit = start + input.getRemaining();
    int end = start;
    while (end + Long.BYTES <= limit && !RowCodec.isHeader(bytes, end)) {
      end++;
    }
    int length = (end + Long.BYTES <= limit ? end : limit) - start;
    return new WireReader(bytes, input.skipBytes(length), length);
  }

  /** Writes pairs of a literal and a copy. A copy of no bytes ends them. */
  private static void encodeBytes(WireReader base, WireReader target, WireWriter output) {
    byte[] baseBytes = base.getArray();
    int baseStart = base.skipBytes(0);
    int baseEnd = baseStart + base.getRemaining();
    int[] offsetsByHash = new int[Integer.highestOneBit(base.getRemaining() / 4 | 2)];
    Arrays.fill(offsetsByHash, baseStart);
    for (int offset = baseStart; offset + MIN_COPY_BYTES <= baseEnd; offset += MIN_COPY_BYTES) {
      offsetsByHash[computeHash(baseBytes, offset) & (offsetsByHash.length - 1)] = offset;
    }
    byte[] bytes = target.getArray();
    int literalStart = target.skipBytes(0);
    int end = literalStart + target.getRemaining();
    for (int offset = literalStart; offset + MIN_COPY_BYTES <= end; offset++) {
      int baseOffset = offsetsByHash[computeHash(bytes, offset) & (offsetsByHash.length - 1)];
      int length = Arrays.mismatch(bytes, offset, end, baseBytes, baseOffset, baseEnd);
      length = length < 0 ? end - offset : length;
      if (length >= MIN_COPY_BYTES) {
        for (; offset > literalStart && baseOffset > baseStart; offset--, baseOffset--, length++) {
          if (bytes[offset - 1] != baseBytes[baseOffset - 1]) {
            break;
          }
        }
        writeLiteral(bytes, literalStart, offset, output);
        output.writeVarLong(length).writeVarLong(baseOffset - baseStart);
        literalStart = offset + length;
        offset = literalStart - 1;
      }
    }
    writeLiteral(bytes, literalStart, end, output);
    output.writeVarLong(0);
  }

  private static void writeLiteral(byte[] bytes, int start, int end, WireWriter output) {
    output.writeVarLong(end - start).writeRaw(bytes, start, end - start);
  }

  private static int computeHash(byte[] bytes, int offset) {
    long mixed = (long) LONG.get(bytes, offset) * 0x9E3779B97F4A7C15L;
    return (int)
        ((mixed + (long) LONG.get(bytes, offset + Long.BYTES)) * 0xC2B2AE3D27D4EB4FL >>> 33);
  }

  private static void decodeBytes(
      WireReader base, WireReader input, WireWriter output, int targetLength) {
    while (true) {
      output.writeRaw(input.readBuffer(input.readVarInt()));
      int length = input.readIndex(targetLength - output.getLength() + 1L);
      if (length == 0) {
        return;
      }
      WireReader source = base.createDuplicate();
      source.skipBytes(input.readVarInt());
      output.writeRaw(source.readBuffer(length));
    }
  }

  private static byte[] compressBytes(WireWriter input) {
    WireWriter output = new WireWriter(input.getLength() / 2).writeVarLong(input.getLength());
    byte[] chunk = new byte[32 << 10];
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, true)) {
      // Residuals are noise, in which a search for repetitions costs time and finds little.
      deflater.setStrategy(Deflater.HUFFMAN_ONLY);
      deflater.setInput(input.getArray(), 0, input.getLength());
      deflater.finish();
      while (!deflater.finished()) {
        output.writeRaw(chunk, 0, deflater.deflate(chunk));
      }
    }
    return output.toByteArray();
  }

  private static WireReader decompressBytes(byte[] delta) {
    WireReader input = new WireReader(delta);
    // A Huffman code has at least one bit for each byte.
    byte[] bytes = new byte[input.readIndex((long) Byte.SIZE * delta.length)];
    try (Inflater inflater = new Inflater(true)) {
      inflater.setInput(input.readBuffer(input.getRemaining()));
      return new WireReader(bytes, 0, inflater.inflate(bytes));
    } catch (DataFormatException exception) {
      throw new MalformedDataException("a delta is corrupt: " + exception.getMessage());
    }
  }
}
