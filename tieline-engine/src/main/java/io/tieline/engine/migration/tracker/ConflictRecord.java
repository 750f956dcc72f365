package io.tieline.engine.migration.tracker;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * What a history remembers of the events that were rejected at or below its head. Their resends and
 * successors can have timestamps that fit the saved events, and must not be duplicates.
 */
final class ConflictRecord {
  private static final long NONE = -1;

  private final RejectionBounds bounds = new RejectionBounds();

  /**
   * The head at the latest <i>restart</i>, a series of conflicts that may come from one reset of
   * the counter; or {@link #NONE}.
   */
  private long restartHeadSequence;

  /** The timestamp of that head, or a higher one of a late event that was since saved below it. */
  private long restartHeadTimestampMs;

  /** The lowest timestamp and the highest sequence of the restart's conflicts. */
  private long restartTimestampMs;

  private long restartSequence;

  void clear() {
    bounds.clear();
    restartHeadTimestampMs = 0;
    restartTimestampMs = 0;
    restartSequence = 0;
    endRestart();
  }

  /** Call this when the generation rises, so that the restarted counter has no more successors. */
  void endRestart() {
    restartHeadSequence = NONE;
  }

  boolean isEmpty() {
    return bounds.isEmpty();
  }

  /** {@code history} is this record's, with its head loaded. */
  void addConflict(History history, long sequence, long timestampMs) {
    boolean contradictsNewHead =
        restartHeadSequence != history.getHeadSequence()
            && timestampMs > history.getHeadTimestampMs();
    if (contradictsNewHead || !continuesRestart(history, sequence, timestampMs)) {
      restartHeadSequence = history.getHeadSequence();
      restartHeadTimestampMs = history.getHeadTimestampMs();
      restartTimestampMs = timestampMs;
      restartSequence = sequence;
    }
    restartSequence = Math.max(restartSequence, sequence);
    bounds.addEvent(sequence, timestampMs, true);
  }

  /** Adds a rejected event that is no sign of a restarted counter. */
  void addRejection(long sequence, long timestampMs, boolean continuesSeries) {
    bounds.addEvent(sequence, timestampMs, continuesSeries);
  }

  /** Call this for each late event, so that its resends stay duplicates. */
  void addLateEvent(long sequence, long timestampMs) {
    if (sequence <= restartHeadSequence) {
      restartHeadTimestampMs = Math.max(restartHeadTimestampMs, timestampMs);
    }
  }

  /** Returns whether an event can be a resend of a conflicting one. */
  boolean mayIncludeEvent(long sequence, long timestampMs) {
    return bounds.mayIncludeEvent(sequence, timestampMs);
  }

  /** Returns whether an event at or below the head can come from the restarted counter. */
  boolean continuesRestart(History history, long sequence, long timestampMs) {
    // A timestamp of a set clock does not continue one that counts from an epoch.
    if (sequence > restartHeadSequence
        || timestampMs < restartTimestampMs
        || History.isInTimeDomain(timestampMs) != History.isInTimeDomain(restartTimestampMs)) {
      return false;
    }
    if (timestampMs == restartTimestampMs
        && sequence - restartSequence > EventOrder.MAX_REORDER_DISTANCE) {
      // With a stopped clock, only the distance separates a resend from a successor.
      return false;
    }
    if (restartHeadSequence == history.getHeadSequence()) {
      return true;
    }
    // A restarted counter that passes the former head extends its range over the conflicts.
    TimestampBounds.Range range = history.bounds.getRange(history.bounds.findRange(sequence));
    return timestampMs > restartHeadTimestampMs
        && range.last >= restartHeadSequence
        && range.exactEnds;
  }

  /** The record must not be empty. */
  void encode(WireWriter output) {
    bounds.encode(output);
    output.writeVarLong(restartHeadSequence - NONE).writeVarLong(restartHeadTimestampMs);
    output.writeVarLong(restartTimestampMs).writeVarLong(restartSequence);
  }

  void decode(WireReader input) {
    bounds.decode(input);
    restartHeadSequence = input.readVarLong() + NONE;
    restartHeadTimestampMs = input.readVarLong();
    restartTimestampMs = input.readVarLong();
    restartSequence = input.readVarLong();
  }
}
