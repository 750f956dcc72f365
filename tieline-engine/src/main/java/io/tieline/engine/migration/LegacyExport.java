package io.tieline.engine.migration;

import io.tieline.engine.migration.tracker.SequenceTracker;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * The parts of an actor's state in the formats 1 to 3 that differ from today's.
 *
 * @param identity the input of {@link LegacySources#importSource}; empty for a view
 */
@SuppressWarnings("ArrayRecordComponent")
public record LegacyExport(long[] fields, byte[] identity, int statusFlags, long stagedShiftMs) {
  static final int NO_ACTIVITY = 0x02;
  static final int NOT_CURRENT = 0x10;
  private static final int SILENT = 0x01;
  private static final int HAS_LAG = 0x80;

  /** Converts the parts up to {@code flags}, and reads those between them and the feed's name. */
  public static LegacyExport read(
      long[] values, byte[] trackerState, long activityAgeMs, int flags, WireReader input) {
    long lagMs = (flags & HAS_LAG) == 0 ? 0 : input.readSignedVarLong();
    long stagedShiftMs = (flags & HAS_LAG) == 0 ? 0 : input.readVarLong();
    if (trackerState.length == 0) {
      return new LegacyExport(values, trackerState, 0, stagedShiftMs);
    }
    if (values.length < SequenceTracker.ROW_LENGTH) {
      throw new MalformedDataException(
          "the state of a source has "
              + values.length
              + " values; expected at least "
              + SequenceTracker.ROW_LENGTH);
    }
    WireWriter identity = new WireWriter().writeByte(LegacySources.UNCONVERTED_SOURCE);
    for (int index = 0; index < SequenceTracker.ROW_LENGTH; index++) {
      identity.writeSignedVarLong(values[index]);
    }
    identity.writeBytes(trackerState).writeByte(flags);
    identity.writeSignedVarLong(activityAgeMs).writeSignedVarLong(lagMs);
    if ((flags & SourceClocks.HAS_RECORD) != 0) {
      WireReader record = input.createDuplicate();
      SourceClocks scratch = new SourceClocks();
      scratch.ensureCapacity(1);
      scratch.readRecord(0, 0, input);
      byte[] recordBytes = record.readRaw(record.getRemaining() - input.getRemaining());
      identity.writeRaw(recordBytes, 0, recordBytes.length);
    }
    return new LegacyExport(
        Arrays.copyOfRange(values, SequenceTracker.ROW_LENGTH, values.length),
        identity.toByteArray(),
        flags & (SILENT | NOT_CURRENT),
        stagedShiftMs);
  }
}
