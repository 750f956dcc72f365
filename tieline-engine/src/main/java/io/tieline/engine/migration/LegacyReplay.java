package io.tieline.engine.migration;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.engine.migration.tracker.SequenceTracker.ROW_LENGTH;

import io.tieline.api.Event;
import io.tieline.api.Row;
import io.tieline.engine.identity.Effect;
import io.tieline.engine.identity.EntryReplay;
import io.tieline.engine.identity.Verdict;
import io.tieline.engine.migration.tracker.SequenceOutcome;
import io.tieline.engine.migration.tracker.SequenceTracker;

/**
 * Gives the valid events of a {@link LegacyBatch} the results that they had when they were logged.
 */
public final class LegacyReplay implements EntryReplay {
  private final LegacySources sources;
  private final LegacyBatch batch;
  private final int fieldCount;
  private final SequenceTracker tracker;
  private final SourceClocks clocks;
  private Effect effect = Effect.LATE;

  public LegacyReplay(LegacySources sources, LegacyBatch batch, int sourceCount, int fieldCount) {
    this.sources = sources;
    this.batch = batch;
    this.fieldCount = fieldCount;
    tracker = sources.tracker;
    clocks = sources.clocks;
    sources.prepareChange(sourceCount - 1);
    sources.tracksClocks |= batch.formatVersion() > 1;
    tracker.setExpectedHandleCount(sourceCount);
    tracker.startBatch(batch.wallClockMs(), batch.backfill(), batch.formatVersion());
    if (batch.events().isIncomplete()) {
      tracker.keepExactSteps();
    }
    clocks.startBatch(batch.timeMs(), batch.wallClockMs(), batch.formatVersion());
  }

  @Override
  public Effect getEffect() {
    return effect;
  }

  @Override
  public Verdict replayEvent(
      int handle, Event event, boolean numbered, Row row, boolean keepsStatus) {
    long valueHash = LegacyEvidence.computeValueHash(event, fieldCount);
    SequenceOutcome outcome =
        keepsStatus && recordCommonEvent(handle, event, numbered, valueHash)
            ? SequenceOutcome.NEWEST
            : recordRareEvent(handle, event, numbered, valueHash, row);
    if (outcome.getVerdict().isSaved()) {
      long sequence = numbered ? event.getSequence() : NULL;
      long timestampMs = event.getTimestampMs();
      sources.identities.raiseMarks(handle, event.getGeneration(), sequence, timestampMs);
      if (effect.isShown()) {
        sources.identities.adoptEvent(
            handle, event.getGeneration(), sequence, timestampMs, timestampMs);
        sources.convertClock(
            handle, batch.wallClockMs() - batch.timeMs(), effect == Effect.CURRENT);
      }
      sources.identities.compactMarks(handle);
    }
    return outcome.getVerdict();
  }

  private boolean recordCommonEvent(int handle, Event event, boolean numbered, long valueHash) {
    int offset = handle * ROW_LENGTH;
    long timestampMs = event.getTimestampMs();
    long stepMs = timestampMs - sources.getHeadTimestampMs(handle);
    if (batch.backfill()
        || batch.formatVersion() == 1
        || (!numbered && timestampMs < batch.wallClockMs() - SourceClock.MAX_AGE_MS)
        || !clocks.isCommonEvent(handle, stepMs)
        || !tracker.isNextEvent(
            sources.rows,
            offset,
            handle,
            event.getGeneration(),
            event.getSequence(),
            timestampMs)) {
      return false;
    }
    clocks.recordCommonEvent(handle, stepMs);
    tracker.recordNextEvent(
        sources.rows, offset, handle, event.getSequence(), timestampMs, valueHash);
    effect = Effect.CURRENT;
    return true;
  }

  private SequenceOutcome recordRareEvent(
      int handle, Event event, boolean numbered, long valueHash, Row row) {
    long previousMs = sources.getHeadTimestampMs(handle);
    SequenceOutcome outcome =
        tracker.recordEvent(
            sources.rows,
            handle * ROW_LENGTH,
            handle,
            event.getGeneration(),
            event.getSequence(),
            event.getTimestampMs(),
            new LegacyEvidence(
                event,
                valueHash,
                batch.type(),
                row,
                clocks.estimateClockMs(handle, previousMs),
                clocks.isSetBack(handle)));
    long headMs = sources.getHeadTimestampMs(handle);
    if (outcome != SequenceOutcome.NEWEST) {
      effect = Effect.LATE;
      if (batch.formatVersion() > 2 && headMs != previousMs) {
        // Backfill became the head without being shown.
        clocks.recordBackfill(handle, previousMs);
      }
    } else if (batch.formatVersion() == 1) {
      clocks.setSource(handle, 0, batch.timeMs(), 0);
      effect = Effect.CURRENT;
    } else if (batch.backfill()) {
      clocks.recordBackfill(handle, previousMs);
      effect = Effect.HELD;
    } else {
      boolean current =
          clocks.recordEvent(handle, event.getTimestampMs(), numbered, previousMs, headMs);
      effect = current ? Effect.CURRENT : Effect.HELD;
    }
    return outcome;
  }
}
