package io.tieline.core.partition.state;

import io.tieline.protocol.wire.MalformedDataException;
import io.tieline.protocol.wire.WireReader;

/** The header that precedes a table's rows in a snapshot. */
final class SnapshotRows {
  private SnapshotRows() {}

  /**
   * Reads the row count, and checks that the input can hold that many rows of {@code stride}
   * values.
   */
  static int readRowCount(WireReader input, String rowKind, int stride) {
    int count = input.readCount();
    int storedStride = input.readVarInt();
    if (storedStride != stride || (long) count * stride * Long.BYTES > input.getRemaining()) {
      throw new MalformedDataException(
          "snapshot claims "
              + count
              + " "
              + rowKind
              + " rows of "
              + storedStride
              + " values in "
              + input.getRemaining()
              + " bytes; expected rows of "
              + stride);
    }
    return count;
  }
}
