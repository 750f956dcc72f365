package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.TimeRanges;
import org.jspecify.annotations.Nullable;

/**
 * Readings that another partition stores, and this one has yet to import.
 *
 * @param freezeId identifies the origin's state when it stopped saving for the moved sources
 * @param sealId identifies an earlier state that also has the whole range; see {@link SealLog}
 * @param throughMs the range has the readings that were saved after {@code afterMs} and up to this
 *     time, and the deleted ranges
 * @param timestamps covers the timestamps of those readings and deleted ranges
 * @param lossDigest the origin's {@link ReadingHistory#computeLossDigest} when it had lost the
 *     segments of this range, which waits until that changes; otherwise {@link #NO_LOSS}
 * @param lossAcknowledged whether resends of the range's readings are stored, or have been
 */
record RemoteRange(
    int partitionId,
    long freezeId,
    long sealId,
    long afterMs,
    long throughMs,
    TimeRanges timestamps,
    long lossDigest,
    boolean lossAcknowledged) {
  /**
   * Precedes every saved time. It is the value of {@code throughMs} once everything is imported.
   */
  static final long NO_TIME = -1;

  static final long NO_LOSS = 0;

  private static final TimeRanges ALL_TIMESTAMPS = TimeRanges.createUpTo(Long.MAX_VALUE);
  private static final int HAS_ALL_TIMESTAMPS = 1;
  private static final int HAS_LOSS_FIELDS = 2;

  static RemoteRange createComplete(int partitionId, long freezeId, long throughMs) {
    return new RemoteRange(
        partitionId,
        freezeId,
        SealLog.UNKNOWN_ID,
        NO_TIME,
        throughMs,
        ALL_TIMESTAMPS,
        NO_LOSS,
        false);
  }

  RemoteRange withRemainder(long newThroughMs, TimeRanges newTimestamps) {
    return withPeriod(afterMs, newThroughMs, newTimestamps);
  }

  RemoteRange withoutRemainder() {
    return withRemainder(NO_TIME, TimeRanges.EMPTY);
  }

  RemoteRange withPeriod(long newAfterMs, long newThroughMs, TimeRanges newTimestamps) {
    return new RemoteRange(
        partitionId,
        freezeId,
        sealId,
        newAfterMs,
        newThroughMs,
        newTimestamps,
        lossDigest,
        lossAcknowledged);
  }

  RemoteRange withEnd(long newThroughMs, long newSealId) {
    return new RemoteRange(
        partitionId,
        freezeId,
        newSealId,
        afterMs,
        newThroughMs,
        timestamps,
        lossDigest,
        lossAcknowledged);
  }

  RemoteRange withLoss(long newDigest, boolean acknowledged) {
    return new RemoteRange(
        partitionId,
        freezeId,
        sealId,
        afterMs,
        throughMs,
        timestamps,
        newDigest,
        lossAcknowledged || acknowledged);
  }

  /** Returns a range that covers both; null unless they differ only in their periods. */
  @Nullable RemoteRange joinRange(RemoteRange other) {
    return equals(other.withPeriod(afterMs, throughMs, timestamps))
        ? withPeriod(
            Math.min(afterMs, other.afterMs),
            Math.max(throughMs, other.throughMs),
            timestamps.withRanges(other.timestamps))
        : null;
  }

  boolean isEmpty() {
    return throughMs == NO_TIME;
  }

  boolean isLost() {
    return lossDigest != NO_LOSS;
  }

  WireWriter write(WireWriter output) {
    boolean hasAllTimestamps = timestamps.equals(ALL_TIMESTAMPS);
    boolean hasLossFields = afterMs != NO_TIME || isLost() || lossAcknowledged;
    output
        .writeVarLong(partitionId)
        .writeVarLong(freezeId)
        .writeSignedVarLong(sealId)
        .writeSignedVarLong(throughMs)
        .writeByte(
            (hasAllTimestamps ? HAS_ALL_TIMESTAMPS : 0) | (hasLossFields ? HAS_LOSS_FIELDS : 0));
    if (!hasAllTimestamps) {
      timestamps.write(output);
    }
    return hasLossFields
        ? output.writeSignedVarLong(afterMs).writeLong(lossDigest).writeBoolean(lossAcknowledged)
        : output;
  }

  static RemoteRange read(WireReader input) {
    int partitionId = input.readVarInt();
    long freezeId = input.readVarLong();
    long sealId = input.readSignedVarLong();
    long throughMs = input.readSignedVarLong();
    int flags = input.readByte();
    TimeRanges timestamps =
        (flags & HAS_ALL_TIMESTAMPS) != 0 ? ALL_TIMESTAMPS : TimeRanges.read(input);
    boolean hasLossFields = (flags & HAS_LOSS_FIELDS) != 0;
    return new RemoteRange(
        partitionId,
        freezeId,
        sealId,
        hasLossFields ? input.readSignedVarLong() : NO_TIME,
        throughMs,
        timestamps,
        hasLossFields ? input.readLong() : NO_LOSS,
        hasLossFields && input.readBoolean());
  }
}
