package io.tieline.protocol.link;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The reusable, decoded form of a change to a row. It is encoded as the version's increment, a bit
 * mask of the fields that differ, and one signed difference per set bit. The mask is a varint of
 * any length.
 */
final class RowDelta {
  private static final int BITS_PER_BYTE = 7;
  private static final int CONTINUATION = 1 << BITS_PER_BYTE;

  long versionIncrement;

  /** The number of elements in {@link #indexes}, which ascend, and in {@link #differences}. */
  int count;

  final int[] indexes = new int[PartialLayout.MAX_LENGTH];
  final long[] differences = new long[PartialLayout.MAX_LENGTH];

  /** Appends the difference at {@code index}, unless it is 0. */
  void addDifference(int index, long difference) {
    indexes[count] = index;
    differences[count] = difference;
    count += (int) ((difference | -difference) >>> (Long.SIZE - 1));
  }

  /** Returns the length of the shortest row to which the delta applies. */
  int getMinRowLength() {
    return count == 0 ? 0 : indexes[count - 1] + 1;
  }

  void addToRow(long[] row) {
    for (int position = 0; position < count; position++) {
      row[indexes[position]] += differences[position];
    }
  }

  /** Sets the differences to the first {@code length} values of {@code row}. */
  void setFields(long[] row, int length) {
    count = 0;
    for (int index = 0; index < length; index++) {
      addDifference(index, row[index]);
    }
  }

  void read(WireReader input) {
    versionIncrement = input.readVarLong();
    readFields(input);
  }

  void readFields(WireReader input) {
    count = 0;
    for (int firstIndex = 0, value = CONTINUATION;
        (value & CONTINUATION) != 0;
        firstIndex += BITS_PER_BYTE) {
      value = input.readByte();
      for (int bits = value & (CONTINUATION - 1); bits != 0; bits &= bits - 1) {
        int index = firstIndex + Integer.numberOfTrailingZeros(bits);
        if (index >= indexes.length) {
          throw new MalformedDataException(
              "row has a value at index " + index + "; the limit is " + indexes.length);
        }
        indexes[count++] = index;
      }
    }
    for (int position = 0; position < count; position++) {
      differences[position] = input.readSignedVarLong();
    }
  }

  void write(WireWriter output) {
    writeFields(output.writeVarLong(versionIncrement));
  }

  void writeFields(WireWriter output) {
    int bits = 0;
    for (int position = 0, firstIndex = 0; position < count; position++) {
      for (; indexes[position] >= firstIndex + BITS_PER_BYTE; firstIndex += BITS_PER_BYTE) {
        output.writeByte(bits | CONTINUATION);
        bits = 0;
      }
      bits |= 1 << (indexes[position] - firstIndex);
    }
    output.writeByte(bits);
    for (int position = 0; position < count; position++) {
      output.writeSignedVarLong(differences[position]);
    }
  }
}
