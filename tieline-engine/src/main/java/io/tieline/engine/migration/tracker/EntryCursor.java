package io.tieline.engine.migration.tracker;

import io.tieline.runtime.wire.WireWriter;

/**
 * Reads the encoded entries of a {@link StepList} in place. An entry is the varint {@code step * 4
 * + kind}, which may have 65 bits, and any repeat count.
 */
final class EntryCursor {
  /** The kind of an {@link StepList#EXACT} step that a repeat count follows. */
  private static final int REPEATED = 3;

  private static final int KIND_BITS = 2;
  private static final int KIND_MASK = (1 << KIND_BITS) - 1;
  private static final int VARINT_BITS = 7;
  private static final int CONTINUATION_BIT = 1 << VARINT_BITS;
  private static final int FIRST_BYTE_STEP_BITS = VARINT_BITS - KIND_BITS;

  /** The offset of the next entry. */
  int offset;

  /** The entry that was read last. */
  int kind;

  long step;
  long repeatCount;

  static void writeEntry(int kind, long step, long repeatCount, WireWriter output) {
    int firstByte = (int) step << KIND_BITS | (repeatCount > 1 ? REPEATED : kind);
    long highBits = step >>> FIRST_BYTE_STEP_BITS;
    if (highBits == 0) {
      output.writeByte(firstByte);
    } else {
      output.writeByte(firstByte | CONTINUATION_BIT).writeVarLong(highBits);
    }
    if (repeatCount > 1) {
      output.writeVarLong(repeatCount);
    }
  }

  /** Reads the next entry, and returns the distance between the sequences before and after it. */
  long readEntry(byte[] array) {
    int firstByte = array[offset++];
    step = (firstByte & (CONTINUATION_BIT - 1)) >> KIND_BITS;
    if (firstByte < 0) {
      step |= readVarLong(array) << FIRST_BYTE_STEP_BITS;
    }
    boolean repeated = (firstByte & KIND_MASK) == REPEATED;
    kind = repeated ? StepList.EXACT : firstByte & KIND_MASK;
    repeatCount = repeated ? readVarLong(array) : 1;
    return step * repeatCount;
  }

  private long readVarLong(byte[] array) {
    long value = 0;
    int shift = 0;
    for (; array[offset] < 0; shift += VARINT_BITS) {
      value |= (array[offset++] & (CONTINUATION_BIT - 1L)) << shift;
    }
    return value | (long) array[offset++] << shift;
  }
}
