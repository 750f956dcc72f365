package io.tieline.protocol.link;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Applies row records to a table. A record is skipped if its table is null, because the channel has
 * closed, or if its link is not confirmed. A malformed record changes nothing.
 */
final class RowDecoder {
  private final RowDelta delta = new RowDelta();
  private final long[] row = new long[RowLayout.MAX_LENGTH];

  void readDeltaRow(WireReader frame, @Nullable CopyTable table, int slot) {
    int offset = frame.getPosition();
    delta.read(frame);
    if (table != null && table.confirmedSlots.get(slot)) {
      RowColumns rows = table.rows;
      checkRow(
          table, slot, rows.getVersion(slot) + delta.versionIncrement, rows.getRowLength(slot));
      rows.applyDelta(slot, delta, frame.getArray(), offset, frame.getPosition() - offset);
      table.markChanged(slot);
    }
  }

  void readFullRow(WireReader frame, @Nullable CopyTable table, int slot) {
    long version = frame.readVarLong();
    int length = frame.readIndex(RowLayout.MAX_LENGTH + 1);
    delta.readFields(frame);
    if (table != null && table.confirmedSlots.get(slot)) {
      checkRow(table, slot, version, length);
      for (int field = 0; field < length; field++) {
        row[field] = delta.getDifference(field);
      }
      table.rows.setRow(slot, version, row, length);
      table.markChanged(slot);
    }
  }

  private void checkRow(CopyTable table, int slot, long version, int length) {
    long heldVersion = table.rows.getVersion(slot);
    if (version <= heldVersion || length < RowLayout.FIRST_FIELD || delta.mask >>> length != 0) {
      throw new MalformedDataException(
          String.format(
              "row of %s has version %d, %d fields and field mask %x, and version %d is held",
              table.getCopy(slot).address, version, length, delta.mask, heldVersion));
    }
  }
}
