package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.TimeRanges;

/**
 * Readings that another partition stores, and this one has yet to import.
 *
 * @param freezeId identifies the origin's state when it stopped saving for the moved sources
 * @param sealId identifies an earlier state that also has the whole range; see {@link SealLog}
 * @param throughMs the range has the readings that were saved up to this time, and the deleted
 *     ranges
 * @param timestamps covers the timestamps of those readings and deleted ranges
 */
record RemoteRange(
    int partitionId, long freezeId, long sealId, long throughMs, TimeRanges timestamps) {
  /** The value of {@code throughMs} once everything is imported. */
  static final long NO_TIME = -1;

  private static final TimeRanges ALL_TIMESTAMPS = TimeRanges.createUpTo(Long.MAX_VALUE);

  static RemoteRange createComplete(int partitionId, long freezeId, long throughMs) {
    return new RemoteRange(partitionId, freezeId, SealLog.UNKNOWN_ID, throughMs, ALL_TIMESTAMPS);
  }

  RemoteRange withRemainder(long newThroughMs, TimeRanges newTimestamps) {
    return new RemoteRange(partitionId, freezeId, sealId, newThroughMs, newTimestamps);
  }

  RemoteRange withEnd(long newThroughMs, long newSealId) {
    return new RemoteRange(partitionId, freezeId, newSealId, newThroughMs, timestamps);
  }

  boolean isEmpty() {
    return throughMs == NO_TIME;
  }

  WireWriter write(WireWriter output) {
    boolean hasAllTimestamps = timestamps.equals(ALL_TIMESTAMPS);
    output
        .writeVarLong(partitionId)
        .writeVarLong(freezeId)
        .writeSignedVarLong(sealId)
        .writeSignedVarLong(throughMs)
        .writeBoolean(hasAllTimestamps);
    return hasAllTimestamps ? output : timestamps.write(output);
  }

  static RemoteRange read(WireReader input) {
    return new RemoteRange(
        input.readVarInt(),
        input.readVarLong(),
        input.readSignedVarLong(),
        input.readSignedVarLong(),
        input.readBoolean() ? ALL_TIMESTAMPS : TimeRanges.read(input));
  }
}
