package io.tieline.protocol.link;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * The rows of one {@link CopyTable}, by slot.
 *
 * <p>Each slot also has the encoded {@link RowDelta} from the last version that a consumer took,
 * its <i>base</i>. All links of the slot share it, and relays pass its bytes on without encoding
 * them again. A consumer that holds another version needs the full row.
 */
public final class RowStore {
  /** A longer delta is not stored, because it saves little against the full row. */
  private static final int MAX_DELTA_BYTES = 32;

  /** The mask for {@link #setRow} if the caller does not know which values changed. */
  static final long ALL_VALUES = -1;

  private static final long[] NO_ROW = {};

  private final RowDelta computedDelta = new RowDelta();
  private final WireWriter encodedDelta = new WireWriter(2 * MAX_DELTA_BYTES);
  private final long[] mergedDifferences = new long[PartialLayout.MAX_LENGTH];

  private long[][] rows = {};

  private long[] versions = {};

  /** {@link Copy#NO_VERSION} for a slot without a delta. */
  private long[] baseVersions = {};

  /** Whether a consumer has taken the present version, which is then the next base. */
  private boolean[] consumed = {};

  private byte[] deltaLengths = {};
  private byte[] deltas = {};

  public void setCapacity(int slotCount) {
    versions = Arrays.copyOf(versions, slotCount);
    baseVersions = Arrays.copyOf(baseVersions, slotCount);
    consumed = Arrays.copyOf(consumed, slotCount);
    rows = Arrays.copyOf(rows, slotCount);
    deltaLengths = Arrays.copyOf(deltaLengths, slotCount);
    deltas = Arrays.copyOf(deltas, slotCount * MAX_DELTA_BYTES);
  }

  public void clearRow(int slot) {
    versions[slot] = Copy.NO_VERSION;
    rows[slot] = NO_ROW;
    clearDelta(slot);
  }

  void clearDelta(int slot) {
    baseVersions[slot] = Copy.NO_VERSION;
    consumed[slot] = false;
  }

  public long getVersion(int slot) {
    return versions[slot];
  }

  int getRowLength(int slot) {
    return rows[slot].length;
  }

  public int readRow(int slot, long[] destination) {
    System.arraycopy(rows[slot], 0, destination, 0, rows[slot].length);
    return rows[slot].length;
  }

  /** Replaces the row with the first {@code length} values of {@code row}. */
  public void setRow(int slot, long version, long[] row, int length) {
    setRow(slot, version, row, length, ALL_VALUES);
  }

  /** Of the first 64 values of {@code row}, only those in {@code changedMask} may differ. */
  void setRow(int slot, long version, long[] row, int length, long changedMask) {
    long mask = length == rows[slot].length ? changedMask : ALL_VALUES;
    if (length != rows[slot].length) {
      rows[slot] = new long[length];
      clearDelta(slot);
    }
    RowDelta delta = computedDelta;
    delta.count = 0;
    for (long bits = mask & (-1L >>> Math.max(0, Long.SIZE - length));
        bits != 0;
        bits &= bits - 1) {
      int field = Long.numberOfTrailingZeros(bits);
      delta.addDifference(field, row[field] - rows[slot][field]);
    }
    for (int field = Long.SIZE; field < length; field++) {
      delta.addDifference(field, row[field] - rows[slot][field]);
    }
    delta.versionIncrement = version - versions[slot];
    addDifferences(slot, delta);
    encodeDelta(slot, delta);
  }

  /** Applies {@code delta}, which was decoded from the given range of {@code bytes}. */
  void applyDelta(int slot, RowDelta delta, byte[] bytes, int offset, int length) {
    addDifferences(slot, delta);
    if (consumed[slot]) {
      storeDelta(slot, delta, bytes, offset, length);
    } else {
      encodeDelta(slot, delta);
    }
  }

  private void addDifferences(int slot, RowDelta delta) {
    versions[slot] += delta.versionIncrement;
    for (int position = 0; position < delta.count; position++) {
      rows[slot][delta.indexes[position]] += delta.differences[position];
    }
  }

  /** Stores an applied delta, merged with the previous one if no consumer has taken that. */
  private void encodeDelta(int slot, RowDelta delta) {
    if (!consumed[slot]) {
      if (baseVersions[slot] == Copy.NO_VERSION) {
        return;
      }
      Arrays.fill(mergedDifferences, 0, rows[slot].length, 0);
      delta.addToRow(mergedDifferences);
      delta.read(new WireReader(deltas, slot * MAX_DELTA_BYTES, deltaLengths[slot]));
      delta.addToRow(mergedDifferences);
      delta.setFields(mergedDifferences, rows[slot].length);
      delta.versionIncrement = versions[slot] - baseVersions[slot];
    }
    delta.write(encodedDelta.reset());
    storeDelta(slot, delta, encodedDelta.getArray(), 0, encodedDelta.getLength());
  }

  private void storeDelta(int slot, RowDelta delta, byte[] bytes, int offset, int length) {
    clearDelta(slot);
    if (length <= MAX_DELTA_BYTES) {
      baseVersions[slot] = versions[slot] - delta.versionIncrement;
      deltaLengths[slot] = (byte) length;
      System.arraycopy(bytes, offset, deltas, slot * MAX_DELTA_BYTES, length);
    }
  }

  /** Writes the row as its differences from zeros. */
  void writeFields(int slot, WireWriter output) {
    computedDelta.setFields(rows[slot], rows[slot].length);
    computedDelta.writeFields(output);
  }

  /**
   * Writes the {@link RowDelta} since {@code heldVersion}, or returns false if the slot has another
   * base. Either way the caller is expected to hold the present version next, so the next delta
   * starts there.
   */
  boolean writeDelta(int slot, long heldVersion, WireWriter output) {
    consumed[slot] = true;
    if (heldVersion != baseVersions[slot] || heldVersion == Copy.NO_VERSION) {
      return false;
    }
    output.writeRaw(deltas, slot * MAX_DELTA_BYTES, deltaLengths[slot]);
    return true;
  }
}
