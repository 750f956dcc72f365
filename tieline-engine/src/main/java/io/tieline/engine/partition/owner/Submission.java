package io.tieline.engine.partition.owner;

import io.tieline.engine.identity.EventChain.ProposedRow;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestTarget.Callback;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A client's batch, which is answered once its log entries and its look-up are complete.
 *
 * <p>An acknowledgement derives only from an applied row. Every result starts as a retry, and only
 * an applied entry makes it {@link EventResult#SAVED}. A result that compares an event with a
 * proposed row holds only if that row's entry has stored it, because the apply step can refuse an
 * event that its verdict saves.
 */
final class Submission {
  private static final byte RETRY = (byte) EventResult.OVERLOADED.ordinal();

  /** The event at {@code index} is a duplicate of {@code original}, or conflicts with it. */
  private record Comparison(int index, ProposedRow original) {}

  final String feed;
  final boolean backfill;
  final long arrivalNs;
  private final int eventCount;
  private final Callback callback;
  private final List<Comparison> comparisons = new ArrayList<>();

  /** Null until {@link #getResults} is called. */
  private byte @Nullable [] results;

  private boolean allSaved;
  private int openPartCount;
  private boolean answered;

  /** Whether an entry of the batch was proposed, whose commit proves the owner's term. */
  boolean logged;

  Submission(String feed, boolean backfill, int eventCount, long arrivalNs, Callback callback) {
    this.arrivalNs = arrivalNs;
    this.feed = feed;
    this.backfill = backfill;
    this.eventCount = eventCount;
    this.callback = callback;
  }

  /** Records that the batch's own entry has saved every event. */
  void setAllSaved() {
    allSaved = true;
  }

  void setResult(int index, int resultOrdinal) {
    // The batch's own entry has a retry for each undecided event, and may be applied after the
    // look-up has decided it.
    if (resultOrdinal != RETRY) {
      getResults()[index] = (byte) resultOrdinal;
    }
  }

  /** Makes the result at {@code index} depend on {@code original}, which is not applied yet. */
  void addComparison(int index, ProposedRow original) {
    comparisons.add(new Comparison(index, original));
  }

  private byte[] getResults() {
    if (results == null) {
      results = new byte[eventCount];
      Arrays.fill(results, RETRY);
    }
    return results;
  }

  void startPart() {
    openPartCount++;
  }

  void completePart() {
    if (--openPartCount == 0 && !answered) {
      answered = true;
      for (Comparison comparison : comparisons) {
        if (!comparison.original().isStored()) {
          getResults()[comparison.index()] = RETRY;
        }
      }
      callback.onApplied(allSaved ? null : getResults(), eventCount);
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
