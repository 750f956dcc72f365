package io.tieline.protocol.ingest;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import java.util.Arrays;
import java.util.List;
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

  /** A field that a later schema appends. Its range is empty, so it must be absent. */
  private static final EventField UNKNOWN_FIELD = new EventField("", false, 1, 0);

  private final List<EventField> fields;

  public EventValidator(EventSchema schema) {
    fields = schema.fields();
  }

  /**
   * Sets each event's entry of {@code results} to an {@link EventResult} ordinal: {@code SAVED} (0)
   * if the event is valid. Replaces absent generations by 0.
   *
   * @param wallClockMs the logged wall-clock time of the batch
   * @return whether every event is valid
   */
  public boolean validateBatch(EventColumns events, long wallClockMs, byte[] results) {
    int count = events.getCount();
    if (events.getFieldCount() < fields.size()) {
      Arrays.fill(results, 0, count, (byte) EventResult.INVALID_FIELD.ordinal());
      return count == 0;
    }
    Arrays.fill(results, 0, count, (byte) EventResult.SAVED.ordinal());
    boolean valid = true;
    long[] generations = events.getGenerations();
    long[] sequences = events.getSequences();
    long[] timestampsMs = events.getTimestampsMs();
    for (int index = 0; index < count; index++) {
      if (generations[index] == NULL) {
        generations[index] = 0;
      }
      if (sequences[index] == NULL && timestampsMs[index] > wallClockMs + MAX_FUTURE_MS) {
        results[index] = (byte) EventResult.TIMESTAMP_IN_FUTURE.ordinal();
        valid = false;
      }
    }
    valid &= validateColumn(GENERATION, generations, count, results);
    valid &= validateColumn(SEQUENCE, sequences, count, results);
    valid &= validateColumn(TIMESTAMP, timestampsMs, count, results);
    for (int field = 0; field < events.getFieldCount(); field++) {
      valid &=
          validateColumn(
              field < fields.size() ? fields.get(field) : UNKNOWN_FIELD,
              events.getField(field),
              count,
              results);
    }
    return valid;
  }

  /**
   * Returns whether the headers of {@code batch} show that {@link #validateBatch} would change
   * nothing.
   */
  public boolean acceptsByHeaders(EventBatchReader batch) {
    boolean valid =
        batch.getFieldCount() == fields.size()
            && batch.isWithinRange(EventColumns.GENERATION, GENERATION)
            && batch.isWithinRange(EventColumns.SEQUENCE, SEQUENCE)
            && batch.isWithinRange(EventColumns.TIMESTAMP, TIMESTAMP);
    for (int field = 0; valid && field < fields.size(); field++) {
      valid = batch.isWithinRange(EventColumns.FIRST_FIELD + field, fields.get(field));
    }
    return valid;
  }

  /** Returns why an owner would answer {@link EventResult#INVALID_FIELD}, or null. */
  public @Nullable String findViolation(
      long generation, long sequence, long timestampMs, long[] values, int valueOffset) {
    if (!isValid(TIMESTAMP, timestampMs)) {
      return describeViolation(TIMESTAMP, timestampMs);
    }
    if (!isValid(SEQUENCE, sequence)) {
      return describeViolation(SEQUENCE, sequence);
    }
    if (!isValid(GENERATION, generation)) {
      return describeViolation(GENERATION, generation);
    }
    for (int field = 0; field < fields.size(); field++) {
      if (!isValid(fields.get(field), values[valueOffset + field])) {
        return describeViolation(fields.get(field), values[valueOffset + field]);
      }
    }
    return null;
  }

  private static boolean validateColumn(
      EventField field, long[] values, int count, byte[] results) {
    boolean valid = true;
    for (int index = 0; index < count; index++) {
      if (!isValid(field, values[index])) {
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
