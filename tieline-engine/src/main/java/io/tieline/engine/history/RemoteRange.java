package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.TimeRanges;

/**
 * Readings that another partition stores, and this one has yet to import.
 *
 * @param freezeId identifies the origin's state when it stopped saving for the moved sources
 * @param throughMs the range has the readings that were saved up to this time, and the deleted
 *     ranges
 * @param timestamps covers the timestamps of those readings and deleted ranges
 */
record RemoteRange(int partitionId, long freezeId, long throughMs, TimeRanges timestamps) {
  /** The value of {@code throughMs} once everything is imported. */
  static final long NO_TIME = -1;

  static RemoteRange createComplete(int partitionId, long freezeId) {
    return new RemoteRange(
        partitionId, freezeId, Long.MAX_VALUE, TimeRanges.createUpTo(Long.MAX_VALUE));
  }

  RemoteRange withRemainder(long newThroughMs, TimeRanges newTimestamps) {
    return new RemoteRange(partitionId, freezeId, newThroughMs, newTimestamps);
  }

  boolean isEmpty() {
    return throughMs == NO_TIME;
  }

  WireWriter write(WireWriter output) {
    boolean complete = throughMs == Long.MAX_VALUE;
    output.writeVarLong(partitionId).writeVarLong(freezeId).writeBoolean(complete);
    return complete ? output : timestamps.write(output.writeSignedVarLong(throughMs));
  }

  static RemoteRange read(WireReader input) {
    RemoteRange complete = createComplete(input.readVarInt(), input.readVarLong());
    return input.readBoolean()
        ? complete
        : complete.withRemainder(input.readSignedVarLong(), TimeRanges.read(input));
  }
}
