package io.tieline.engine.partition.snapshot;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;

/**
 * The header that precedes a table's rows in a snapshot.
 *
 * @param stride the number of values in a stored row, which depends on the writer's application
 * @param packed whether {@link RowCodec} wrote the rows; format version 1 has plain 64-bit values
 */
public record SnapshotRows(int count, int stride, boolean packed) {
  /** Reads the header, and checks that the input can hold the rows. */
  public static SnapshotRows read(
      WireReader input, int formatVersion, String rowKind, int minimumStride) {
    int count = input.readCount();
    int stride = input.readVarInt();
    boolean packed = formatVersion > 1;
    long minColumnBytes =
        packed ? Math.ceilDiv(count, RowCodec.BLOCK_ROW_COUNT) : (long) count * Long.BYTES;
    if (stride < minimumStride || minColumnBytes > input.getRemaining() / stride) {
      throw new MalformedDataException(
          "snapshot claims %d %s rows of %d values in %d bytes; expected rows of at least %d"
              .formatted(count, rowKind, stride, input.getRemaining(), minimumStride));
    }
    return new SnapshotRows(count, stride, packed);
  }

  /** Reads the rows into rows of {@code targetStride} values; see {@link RowCodec#readRows}. */
  public void readRows(WireReader input, long[] rows, int targetStride) {
    if (packed) {
      RowCodec.readRows(input, stride, rows, count, targetStride);
      return;
    }
    int length = Math.min(stride, targetStride);
    for (int row = 0; row < count; row++) {
      input.readLongs(rows, row * targetStride, length);
      input.skipBytes((long) (stride - length) * Long.BYTES);
    }
  }

  /** Reads an array with one value for each row. */
  public void readColumn(WireReader input, long[] values) {
    new SnapshotRows(count, 1, packed).readRows(input, values, 1);
  }
}
