package io.tieline.engine.partition.state;

import io.tieline.api.Accumulator;
import io.tieline.api.ActorSchema;
import io.tieline.api.Event;
import io.tieline.api.MutableRow;
import io.tieline.api.Row;
import io.tieline.engine.partition.state.ViewAccumulator.Masks;
import io.tieline.protocol.ingest.EventStage;
import java.util.Objects;

/**
 * Immutable arguments for one call of the application. Once that is inlined they are not allocated,
 * and their fields stay in registers.
 */
@SuppressWarnings("ArrayRecordComponent")
final class Flyweights {
  private Flyweights() {}

  /** An event in the decoded {@link EventStage#values}. */
  record StagedEvent(long[] values, int index, int fieldCount) implements Event {
    @Override
    public long getGeneration() {
      return values[EventStage.GENERATIONS + index];
    }

    @Override
    public long getSequence() {
      return hasSequence() ? values[EventStage.SEQUENCES + index] : getTimestampMs();
    }

    /** Returns false if the timestamp serves as the sequence. */
    boolean hasSequence() {
      return values[EventStage.SEQUENCES + index] != ActorSchema.NULL;
    }

    @Override
    public long getTimestampMs() {
      return values[EventStage.TIMESTAMPS + index];
    }

    @Override
    public long get(int field) {
      return values[
          EventStage.FIELDS + Objects.checkIndex(field, fieldCount) * EventStage.CAPACITY + index];
    }
  }

  /** Adds to a view's extremes, and ignores the sums. */
  record ExtremeAccumulator(long[] rows, int offset, Masks masks) implements Accumulator {
    @Override
    public void addToSum(int field, long value) {}

    @Override
    public void addToMinimum(int field, long value) {
      new ViewAccumulator(rows, offset, ViewAccumulator.ADD, masks).addToMinimum(field, value);
    }

    @Override
    public void addToMaximum(int field, long value) {
      new ViewAccumulator(rows, offset, ViewAccumulator.ADD, masks).addToMaximum(field, value);
    }
  }

  /** Shows a view's working row with exact extremes, and lets only the derived fields change. */
  record DerivedRow(ViewEvaluator evaluator, int view, long[] rows, int offset, Masks masks)
      implements MutableRow {
    @Override
    public long get(int field) {
      int fieldOffset = offset + masks.getFieldOffset(field, masks.fieldMask());
      if ((masks.extremeMask() >>> field & 1) != 0) {
        evaluator.repairExtremes(view);
      }
      return rows[fieldOffset];
    }

    @Override
    public void set(int field, long value) {
      rows[offset + masks.getFieldOffset(field, masks.derivedMask())] = value;
    }
  }

  /** The parameters of a view. */
  record Parameters(ViewTable views, int view) implements Row {
    @Override
    public long get(int parameter) {
      return views.getParameter(view, parameter);
    }
  }
}
