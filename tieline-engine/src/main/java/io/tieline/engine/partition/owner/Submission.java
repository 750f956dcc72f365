package io.tieline.engine.partition.owner;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestTarget.Callback;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A client's batch, which is answered once its log entries and its look-up are complete. */
final class Submission {
  final String feed;
  final boolean backfill;
  private final int eventCount;
  private final Callback callback;
  private final BitSet decidedByLookup = new BitSet(0);

  /** Null while all are {@link EventResult#SAVED}. */
  private byte @Nullable [] results;

  private int openPartCount;
  private boolean answered;

  /** Whether an entry of the batch was proposed, whose commit proves the owner's term. */
  boolean logged;

  Submission(String feed, boolean backfill, int eventCount, Callback callback) {
    this.feed = feed;
    this.backfill = backfill;
    this.eventCount = eventCount;
    this.callback = callback;
  }

  /** Sets a result from the batch's own entry, which may be applied after a look-up ends. */
  void setResult(int index, int resultOrdinal) {
    if (!decidedByLookup.get(index)) {
      storeResult(index, resultOrdinal);
    }
  }

  void setLookupResult(int index, int resultOrdinal) {
    decidedByLookup.set(index);
    storeResult(index, resultOrdinal);
  }

  private void storeResult(int index, int resultOrdinal) {
    if (results == null) {
      results = new byte[eventCount];
    }
    results[index] = (byte) resultOrdinal;
  }

  /** Asks for a retry of each event whose result rests on another one being saved. */
  void withdrawComparisons() {
    for (int index = 0; results != null && index < eventCount; index++) {
      if (results[index] == EventResult.DUPLICATE.ordinal()
          || results[index] == EventResult.SEQUENCE_CONFLICT.ordinal()) {
        results[index] = (byte) EventResult.OVERLOADED.ordinal();
      }
    }
  }

  void startPart() {
    openPartCount++;
  }

  void completePart() {
    if (--openPartCount == 0 && !answered) {
      answered = true;
      callback.onApplied(results, eventCount);
    }
  }

  /** Answers that the outcome is unknown. */
  void abandon() {
    if (!answered) {
      answered = true;
      callback.onRefused(EventResult.OWNER_UNREACHABLE);
    }
  }
}
