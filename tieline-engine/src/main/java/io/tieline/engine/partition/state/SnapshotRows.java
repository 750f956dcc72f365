package io.tieline.engine.partition.state;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;

/**
 * The header that precedes a table's rows in a snapshot.
 *
 * @param stride the number of values in a stored row, which depends on the writer's application
 */
record SnapshotRows(int count, int stride) {
  /** Reads the header, and checks that the input can hold the rows. */
  static SnapshotRows read(WireReader input, String rowKind, int minimumStride) {
    int count = input.readCount();
    int stride = input.readVarInt();
    if (stride < minimumStride || (long) count * stride > input.getRemaining() / Long.BYTES) {
      throw new MalformedDataException(
          "snapshot claims %d %s rows of %d values in %d bytes; expected rows of at least %d"
              .formatted(count, rowKind, stride, input.getRemaining(), minimumStride));
    }
    return new SnapshotRows(count, stride);
  }
}
