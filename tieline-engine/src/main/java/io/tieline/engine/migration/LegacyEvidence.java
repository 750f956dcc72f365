package io.tieline.engine.migration;

import io.tieline.api.ActorSchema;
import io.tieline.api.CarriedField;
import io.tieline.api.Event;
import io.tieline.api.MutableRow;
import io.tieline.api.Row;
import io.tieline.api.SourceType;
import io.tieline.engine.migration.tracker.EventEvidence;
import io.tieline.engine.migration.tracker.SequenceTracker;
import java.util.Arrays;

/** The evidence on an event that is not yet applied to {@code row}. */
record LegacyEvidence(
    Event event,
    long hashValues,
    SourceType type,
    Row row,
    long estimateClockMs,
    boolean isClockSetBack)
    implements EventEvidence {
  /** Absent fields add nothing, so the hash stays the same when the schema gains a field. */
  static long computeValueHash(Event event, int fieldCount) {
    long hash = 0;
    for (int field = 0; field < fieldCount; field++) {
      long value = event.get(field);
      hash = value == ActorSchema.NULL ? hash : SequenceTracker.addToHash(hash, field, value);
    }
    return hash;
  }

  /** Both methods count the event, and only the first can replace a value or change its age. */
  @Override
  public boolean matchesRow() {
    Fields afterNewest = new Fields();
    Fields afterLate = new Fields();
    for (int field = 0; field < type.getSchema().fields().size(); field++) {
      afterNewest.set(field, row.get(field));
      afterLate.set(field, row.get(field));
    }
    type.applyEvent(event, afterNewest);
    type.applyLateEvent(event, afterLate);
    for (CarriedField carried : type.getCarriedFields()) {
      // A late event with the newest timestamp can supply a value, and then differs from the row.
      afterLate.set(carried.field(), row.get(carried.field()));
      afterNewest.set(carried.ageField(), afterLate.get(carried.ageField()));
    }
    return Arrays.equals(afterNewest.values, afterLate.values);
  }

  private static final class Fields implements MutableRow {
    final long[] values = new long[ActorSchema.MAX_FIELD_COUNT];

    @Override
    public long get(int field) {
      return values[field];
    }

    @Override
    public void set(int field, long value) {
      values[field] = value;
    }
  }
}
