package io.tieline.api;

/**
 * A field of a source that keeps its value when an event omits it. Such an event does not confirm
 * the value to a rule.
 *
 * @param ageField the field with the value's age at the newest event, by the source's timestamps;
 *     negated if it is only a lower bound, because they have not always advanced or may count
 *     another unit than milliseconds; {@link ActorSchema#NULL} if that bound is 0, as {@link
 *     SourceType#initializeRow} must set it
 * @param maxAgeMs the highest age at which the value is current
 */
public record CarriedField(int field, int ageField, long maxAgeMs) {
  /** A lower timestamp may count seconds or events. */
  private static final long MIN_UNIX_MS = 1_000_000_000_000L;

  /** Such a clock is taken to count milliseconds if it advances by this much between two events. */
  private static final long MIN_STEP_MS = 100;

  /**
   * Stores {@code value}, or ages the stored one if it is {@link ActorSchema#NULL}.
   *
   * @param previousTimestampMs that of the event before the one with {@code timestampMs}
   */
  public void applyValue(MutableRow row, long value, long previousTimestampMs, long timestampMs) {
    if (value != ActorSchema.NULL) {
      row.set(field, value);
      row.set(ageField, 0);
    } else if (row.get(ageField) != ActorSchema.NULL || row.get(field) != ActorSchema.NULL) {
      long stepMs = timestampMs - previousTimestampMs;
      boolean isBound = stepMs == 0 || row.get(ageField) == ActorSchema.NULL;
      setAge(
          row,
          stepMs < 0 || (isBound && row.hasFormat4Rules()) ? 0 : getMinAgeMs(row) + stepMs,
          isBound ? -1 : getAgeSign(row, stepMs, timestampMs));
    }
  }

  /**
   * Stores the {@code value} of a late event if it is newer than the stored one, and returns
   * whether it did.
   */
  public boolean applyLateValue(
      MutableRow row, long value, long timestampMs, long newestTimestampMs) {
    long ageMs = newestTimestampMs - timestampMs;
    boolean newer =
        (row.get(ageField) == ActorSchema.NULL && row.get(field) == ActorSchema.NULL)
            || ageMs < getMinAgeMs(row);
    if (value == ActorSchema.NULL || !newer || ageMs < 0 || (ageMs == 0 && row.hasFormat4Rules())) {
      return false;
    }
    row.set(field, value);
    setAge(row, ageMs, getAgeSign(row, ageMs, newestTimestampMs));
    return true;
  }

  private long getMinAgeMs(Row row) {
    return row.get(ageField) == ActorSchema.NULL ? 0 : Math.abs(row.get(ageField));
  }

  /** An age of 0 is reserved for a value of the newest event. */
  private void setAge(MutableRow row, long ageMs, int sign) {
    row.set(ageField, ageMs == 0 ? ActorSchema.NULL : sign * ageMs);
  }

  private int getAgeSign(Row row, long stepMs, long timestampMs) {
    boolean wasNegated = row.get(ageField) < 0 && row.get(ageField) != ActorSchema.NULL;
    return wasNegated || (timestampMs < MIN_UNIX_MS && stepMs < MIN_STEP_MS) ? -1 : 1;
  }

  /** Returns whether the value was current at the source's newest event. */
  public boolean isCurrent(Row row) {
    long ageMs = row.get(ageField);
    return ageMs >= 0 && ageMs <= maxAgeMs;
  }
}
