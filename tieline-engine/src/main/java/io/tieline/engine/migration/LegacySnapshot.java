package io.tieline.engine.migration;

import static io.tieline.engine.migration.tracker.SequenceTracker.ROW_LENGTH;

import io.tieline.runtime.wire.WireReader;

/** Reads the sources of a snapshot in the formats 1 to 3. Call its methods in their order. */
public final class LegacySnapshot {
  // A row.
  private static final int METADATA = 0;
  private static final int ACTIVITY = 1;
  private static final int VERSION = 2;
  private static final int TRACKER_STATE = 3;
  public static final int FIRST_FIELD = TRACKER_STATE + ROW_LENGTH;

  private static final int FLAG_SHIFT = 40;
  private static final int REMOVED = 0x08;

  /** The flags of {@link SourceClocks} in the metadata. */
  private static final long CLOCK_FLAGS = 3L << 45;

  private final LegacySources sources;
  private final int formatVersion;
  private final long[] rows;
  private final int stride;
  private final int count;

  /** {@code rows} are the decoded rows, of {@code stride} values each. */
  public LegacySnapshot(LegacySources sources, int formatVersion, long[] rows, int stride) {
    this.sources = sources;
    this.formatVersion = formatVersion;
    this.rows = rows;
    this.stride = stride;
    count = rows.length / stride;
    sources.prepareChange(count - 1);
  }

  /** Fills {@code target} with rows of the metadata, the version and the fields. */
  public void convertRows(long[] target) {
    int fieldCount = stride - FIRST_FIELD;
    for (int handle = 0, targetOffset = 0; handle < count; handle++, targetOffset += fieldCount) {
      int offset = handle * stride;
      target[targetOffset++] = rows[offset + METADATA] & ~CLOCK_FLAGS;
      target[targetOffset++] = rows[offset + VERSION];
      System.arraycopy(rows, offset + FIRST_FIELD, target, targetOffset, fieldCount);
      System.arraycopy(rows, offset + TRACKER_STATE, sources.rows, handle * ROW_LENGTH, ROW_LENGTH);
      long activity = rows[offset + ACTIVITY] << (formatVersion == 1 ? Short.SIZE : 0);
      sources.clocks.setSource(handle, getFlags(handle), activity >> Short.SIZE, (short) activity);
    }
  }

  public void readClocks(WireReader input) {
    if (formatVersion == 1) {
      return;
    }
    sources.tracksClocks = input.readBoolean();
    sources.identities.getClock().restoreSnapshot(input);
    for (int handle = 0; handle < count; handle++) {
      if (sources.clocks.hasRecord(handle)) {
        sources.clocks.readRecord(handle, 0, input);
      }
    }
  }

  /** {@code wallClockOffsetMs} is the snapshot's wall-clock time minus its owner time. */
  public void readTracker(WireReader input, long wallClockOffsetMs) {
    sources.tracker.setExpectedHandleCount(count);
    sources.tracker.restoreSnapshot(input);
    for (int handle = 0; handle < count; handle++) {
      if ((getFlags(handle) & REMOVED) != 0) {
        sources.removeSource(handle);
      }
      sources.convertSource(
          handle, wallClockOffsetMs, (getFlags(handle) & LegacyExport.NOT_CURRENT) == 0);
    }
  }

  private int getFlags(int handle) {
    return (int) (rows[handle * stride + METADATA] >>> FLAG_SHIFT) & 0xFF;
  }
}
