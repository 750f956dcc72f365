package io.tieline.protocol.ingest;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** The value ranges of one source type's events. Immutable and deterministic. */
public final class EventValidator {
  /** How far a timestamp that serves as the sequence may be ahead of the owner's wall clock. */
  public static final long MAX_FUTURE_MS = 60_000;

  public static final long MAX_SEQUENCE = Long.MAX_VALUE - 2;

  private static final EventField GENERATION =
      new EventField("generation", false, 0, Long.MAX_VALUE);
  private static final EventField SEQUENCE = new EventField("sequence", false, 0, MAX_SEQUENCE);
  private static final EventField TIMESTAMP = new EventField("timestamp_ms", true, 0, MAX_SEQUENCE);
  private static final EventField MEASURED_TIME =
      new EventField("measured_ms", false, 0, MAX_SEQUENCE);

  /** A field that a later schema appends. Its range is empty, so it must be absent. */
  private static final EventField UNKNOWN_FIELD = new EventField("", false, 1, 0);

  private final List<EventField> fields;

  public EventValidator(EventSchema schema) {
    fields = schema.fields();
  }

  /**
   * Returns the columns of {@code batch} whose headers do not show that they are valid and need no
   * change, as a bit mask.
   */
  public long findUnprovenColumns(EventBatchReader batch) {
    long mask = 0;
    // A batch of an earlier schema lacks fields, which are then absent.
    for (int field = batch.getFieldCount(); field < fields.size(); field++) {
      mask |= fields.get(field).required() ? 1L << (EventColumns.FIRST_FIELD + field) : 0;
    }
    for (int column = EventColumns.GENERATION;
        column < EventColumns.FIRST_FIELD + batch.getFieldCount();
        column++) {
      boolean needsDefault = column <= EventColumns.SEQUENCE && batch.hasAbsent(column);
      mask |= needsDefault || !batch.isWithinRange(column, getField(column)) ? 1L << column : 0;
    }
    return mask;
  }

  /**
   * Sets each event's entry of {@code results} to an {@link EventResult} ordinal: {@code SAVED} (0)
   * if the event is valid. Replaces absent generations by 0.
   *
   * @param unprovenColumns the result of {@link #findUnprovenColumns} for the stage's batch
   * @param wallClockMs the logged wall-clock time of the batch
   * @return whether every event is valid
   */
  public boolean validateStage(
      EventStage stage, long unprovenColumns, long wallClockMs, byte[] results) {
    int count = stage.getCount();
    Arrays.fill(results, 0, count, (byte) EventResult.SAVED.ordinal());
    boolean valid =
        (unprovenColumns >>> EventColumns.SEQUENCE & 1) == 0
            || validateTimes(stage, wallClockMs + MAX_FUTURE_MS, results);
    for (long mask = unprovenColumns; mask != 0; mask &= mask - 1) {
      int column = Long.numberOfTrailingZeros(mask);
      int offset = column * EventStage.CAPACITY;
      stage.decodeColumns(offset, offset + EventStage.CAPACITY);
      valid &= validateColumn(getField(column), stage, offset, results);
      for (int index = offset;
          column == EventColumns.GENERATION && index < offset + count;
          index++) {
        stage.values[index] = Math.max(0, stage.values[index]);
      }
    }
    return valid;
  }

  private static boolean validateTimes(EventStage stage, long maxTimestampMs, byte[] results) {
    stage.decodeColumns(EventStage.SEQUENCES, EventStage.MEASURED_TIMES);
    boolean valid = true;
    for (int index = 0; index < stage.getCount(); index++) {
      if (stage.values[EventStage.TIMESTAMPS + index] > maxTimestampMs
          && stage.values[EventStage.SEQUENCES + index] == NULL) {
        results[index] = (byte) EventResult.TIMESTAMP_IN_FUTURE.ordinal();
        valid = false;
      }
    }
    return valid;
  }

  private EventField getField(int column) {
    int field = column - EventColumns.FIRST_FIELD;
    return switch (column) {
      case EventColumns.GENERATION -> GENERATION;
      case EventColumns.SEQUENCE -> SEQUENCE;
      case EventColumns.TIMESTAMP -> TIMESTAMP;
      case EventColumns.MEASURED_TIME -> MEASURED_TIME;
      default -> field < fields.size() ? fields.get(field) : UNKNOWN_FIELD;
    };
  }

  /** Returns why an owner would answer {@link EventResult#INVALID_FIELD}, or null. */
  public @Nullable String findViolation(
      long generation,
      long sequence,
      long timestampMs,
      long measuredMs,
      long[] values,
      int valueOffset) {
    if (!isValid(TIMESTAMP, timestampMs)) {
      return describeViolation(TIMESTAMP, timestampMs);
    }
    if (!isValid(SEQUENCE, sequence)) {
      return describeViolation(SEQUENCE, sequence);
    }
    if (!isValid(GENERATION, generation)) {
      return describeViolation(GENERATION, generation);
    }
    if (!isValid(MEASURED_TIME, measuredMs)) {
      return describeViolation(MEASURED_TIME, measuredMs);
    }
    for (int field = 0; field < fields.size(); field++) {
      long value = values[valueOffset + field];
      if (!isValid(fields.get(field), value)
          && !(value == NULL && hasSufficientField(other -> values[valueOffset + other]))) {
        return describeViolation(fields.get(field), value);
      }
    }
    return null;
  }

  private boolean hasSufficientField(IntToLongFunction valuesByField) {
    for (int field = 0; field < fields.size(); field++) {
      if (fields.get(field).isSufficient(valuesByField.applyAsLong(field))) {
        return true;
      }
    }
    return false;
  }

  private boolean mayLackField(EventStage stage, int offset, int index) {
    return offset >= EventStage.FIELDS
        && stage.values[offset + index] == NULL
        && hasSufficientField(
            field -> stage.getValue(EventStage.FIELDS + field * EventStage.CAPACITY, index));
  }

  private boolean validateColumn(EventField field, EventStage stage, int offset, byte[] results) {
    boolean valid = true;
    for (int index = 0; index < stage.getCount(); index++) {
      if (!isValid(field, stage.values[offset + index]) && !mayLackField(stage, offset, index)) {
        results[index] = (byte) EventResult.INVALID_FIELD.ordinal();
        valid = false;
      }
    }
    return valid;
  }

  private static boolean isValid(EventField field, long value) {
    return value == NULL ? !field.required() : value >= field.minimum() && value <= field.maximum();
  }

  private static String describeViolation(EventField field, long value) {
    return value == NULL
        ? field.name() + " is required"
        : field.name()
            + " must be between "
            + field.minimum()
            + " and "
            + field.maximum()
            + ", got "
            + value;
  }
}
