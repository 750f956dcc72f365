package io.tieline.engine.identity;

import io.tieline.protocol.ingest.EventResult;

/** What the leader has decided about an event. Ordinals are logged. */
public enum Verdict {
  /** Saved, without a sign of a restart. */
  NEW(EventResult.SAVED),

  /** Saved. Its key and values are stored with a much earlier timestamp, so it may be a copy. */
  REPEATED(EventResult.SAVED),

  /** Saved. Its key is stored with a much earlier timestamp, or its timestamp fills no gap. */
  POSSIBLE_RESTART(EventResult.SAVED),

  /** Saved. Its key is stored with a timestamp that is later, or only a little earlier. */
  CERTAIN_RESTART(EventResult.SAVED),

  /** Saved, and no restart: an event that arrived after it was logged during its look-up. */
  OVERTAKEN(EventResult.SAVED),

  DUPLICATE(EventResult.DUPLICATE),
  SEQUENCE_CONFLICT(EventResult.SEQUENCE_CONFLICT),
  EXPIRED(EventResult.EXPIRED),
  TIMESTAMP_IN_FUTURE(EventResult.TIMESTAMP_IN_FUTURE),
  INVALID_FIELD(EventResult.INVALID_FIELD),
  IMPLAUSIBLE_VALUE(EventResult.IMPLAUSIBLE_VALUE),
  MOVED(EventResult.MOVED),
  DEPARTED(EventResult.DEPARTED),

  /** The event needs a look-up. If that succeeds, a later entry has its verdict. */
  UNDECIDED(EventResult.OVERLOADED),

  /** Stored, but not applied: an equal event may have been applied, whose segment is lost. */
  STORED_ONLY(EventResult.SAVED),

  /** The verdict depends on a lost segment that may return. It is never logged. */
  IN_LOST_RANGE(EventResult.IN_LOST_RANGE),

  /**
   * The same, but the event may be current after a reboot. Its first arrival is logged, and makes
   * its source held and reporting, so that its feed can pass it.
   */
  REBOOT_IN_LOST_RANGE(EventResult.IN_LOST_RANGE);

  static final Verdict[] VALUES = values();

  private final EventResult result;

  Verdict(EventResult result) {
    this.result = result;
  }

  public static Verdict fromCode(byte code) {
    return VALUES[code];
  }

  /** Converts the result that {@code EventValidator} gave to an event. */
  public static Verdict fromValidation(byte resultOrdinal) {
    if (resultOrdinal == EventResult.SAVED.ordinal()) {
      return NEW;
    }
    return resultOrdinal == EventResult.INVALID_FIELD.ordinal()
        ? INVALID_FIELD
        : TIMESTAMP_IN_FUTURE;
  }

  public byte getCode() {
    return (byte) ordinal();
  }

  public EventResult getResult() {
    return result;
  }

  public boolean isSaved() {
    return result == EventResult.SAVED;
  }

  /** Returns whether the verdict holds only if another event with the same key is stored. */
  public boolean isComparison() {
    return this == DUPLICATE || this == SEQUENCE_CONFLICT;
  }

  /** Returns whether applying the event can change its source. */
  public boolean hasEffect() {
    return isSaved() || isRejection() || this == REBOOT_IN_LOST_RANGE;
  }

  /** Returns whether the event is neither stored nor worth a retry. */
  public boolean isRejection() {
    return !result.isAcknowledged() && !result.isRetryable();
  }
}
