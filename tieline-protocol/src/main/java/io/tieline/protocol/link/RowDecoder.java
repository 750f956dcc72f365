package io.tieline.protocol.link;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Applies row records to a table. A record is skipped if its table is null, because the channel has
 * closed, or if its link is not confirmed. A malformed record changes nothing.
 */
final class RowDecoder {
  private final RowDelta delta = new RowDelta();
  private final long[] row = new long[PartialLayout.MAX_LENGTH];

  void readDeltaRow(WireReader frame, @Nullable CopyTable table, int slot) {
    int offset = frame.getPosition();
    delta.read(frame);
    if (table != null && table.confirmedSlots.get(slot)) {
      RowStore rows = table.rows;
      checkRow(
          table, slot, rows.getVersion(slot) + delta.versionIncrement, rows.getRowLength(slot));
      rows.applyDelta(slot, delta, frame.getArray(), offset, frame.getPosition() - offset);
      table.markChanged(slot);
    }
  }

  void readFullRow(WireReader frame, @Nullable CopyTable table, int slot) {
    long version = frame.readVarLong();
    int length = frame.readIndex(PartialLayout.MAX_LENGTH + 1);
    delta.readFields(frame);
    if (table != null && table.confirmedSlots.get(slot)) {
      checkRow(table, slot, version, length);
      Arrays.fill(row, 0, length, 0);
      delta.addToRow(row);
      table.rows.setRow(slot, version, row, length);
      table.markChanged(slot);
    }
  }

  private void checkRow(CopyTable table, int slot, long version, int length) {
    long heldVersion = table.rows.getVersion(slot);
    if (version <= heldVersion
        || length < RowLayout.FIRST_FIELD
        || length < delta.getMinRowLength()) {
      throw new MalformedDataException(
          String.format(
              "row of %s has version %d, %d values and changes to %d, and version %d is held",
              table.getCopy(slot).address, version, length, delta.getMinRowLength(), heldVersion));
    }
  }
}
