package io.tieline.protocol.link;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The reusable, decoded form of a change to a row. It is encoded as the version's increment, a bit
 * mask of the fields that differ, and one signed difference per set bit.
 */
final class RowDelta {
  long versionIncrement;
  long mask;

  /** By field index. Only the elements in {@link #mask} are defined. */
  final long[] differences = new long[Long.SIZE];

  void read(WireReader input) {
    versionIncrement = input.readVarLong();
    readFields(input);
  }

  void readFields(WireReader input) {
    mask = input.readVarLong();
    for (long bits = mask; bits != 0; bits &= bits - 1) {
      differences[Long.numberOfTrailingZeros(bits)] = input.readSignedVarLong();
    }
  }

  /** Adds the encoded delta in {@code input} to this one. */
  void addEncoded(WireReader input) {
    versionIncrement += input.readVarLong();
    for (long bits = input.readVarLong(); bits != 0; bits &= bits - 1) {
      int field = Long.numberOfTrailingZeros(bits);
      differences[field] = getDifference(field) + input.readSignedVarLong();
      mask |= 1L << field;
    }
  }

  long getDifference(int field) {
    return (mask >>> field & 1) == 0 ? 0 : differences[field];
  }

  void write(WireWriter output) {
    output.writeVarLong(versionIncrement).writeVarLong(mask);
    for (long bits = mask; bits != 0; bits &= bits - 1) {
      output.writeSignedVarLong(differences[Long.numberOfTrailingZeros(bits)]);
    }
  }
}
