package io.tieline.protocol.link;

import io.tieline.protocol.wire.MalformedDataException;
import io.tieline.protocol.wire.WireReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Applies row records to copies. Deltas are parsed first and applied in a {@link CopyBatch}. */
final class RowDecoder {
  private final CopyBatch batch = new CopyBatch();

  /** For each delta of the batch: the version increment, the mask, and one value per set bit. */
  private final long[] deltas = new long[CopyBatch.CAPACITY * (2 + Long.SIZE)];

  private int deltasLength;

  /** Reads a delta record of {@code copy}, which is null if its channel or slot has closed. */
  void readDeltaRow(WireReader frame, @Nullable Copy copy) {
    deltasLength = readFields(frame, frame.readVarLong(), deltasLength);
    if (batch.addCopy(copy)) {
      applyDeltas();
    }
  }

  void readFullRow(WireReader frame, @Nullable Copy copy) {
    long version = frame.readVarLong();
    int length = frame.readIndex(RowLayout.MAX_LENGTH + 1);
    readFields(frame, version, 0);
    if (copy != null && copy.confirmed) {
      long[] row = beginUpdate(copy, version, length, deltas[1]);
      Arrays.fill(row, 0);
      addDifferences(row, deltas[1], 2);
    }
  }

  private int readFields(WireReader frame, long versionField, int offset) {
    long mask = frame.readVarLong();
    int end = offset + 2 + Long.bitCount(mask);
    deltas[offset] = versionField;
    deltas[offset + 1] = mask;
    for (int index = offset + 2; index < end; index++) {
      deltas[index] = frame.readSignedVarLong();
    }
    return end;
  }

  /** Applies the deltas that were read. Call it before any other record, and at a frame's end. */
  void applyDeltas() {
    int size = batch.getSize();
    batch.prefetchCopies();
    batch.clear();
    deltasLength = 0;
    for (int index = 0, offset = 0; index < size; index++) {
      Copy copy = batch.getCopy(index);
      long mask = deltas[offset + 1];
      if (copy != null && copy.confirmed) {
        long[] row = beginUpdate(copy, copy.version + deltas[offset], copy.row.length, mask);
        addDifferences(row, mask, offset + 2);
      }
      offset += 2 + Long.bitCount(mask);
    }
  }

  private static long[] beginUpdate(Copy copy, long version, int length, long mask) {
    if (version <= copy.version || length < RowLayout.FIRST_FIELD || mask >>> length != 0) {
      throw new MalformedDataException(
          String.format(
              "row of %s has version %d, %d fields and field mask %x, and version %d is held",
              copy.address, version, length, mask, copy.version));
    }
    copy.table.markChanged(copy);
    return copy.beginUpdate(version, length);
  }

  private void addDifferences(long[] row, long mask, int offset) {
    for (; mask != 0; mask &= mask - 1) {
      row[Long.numberOfTrailingZeros(mask)] += deltas[offset++];
    }
  }
}
