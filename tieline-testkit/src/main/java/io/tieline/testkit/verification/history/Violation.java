package io.tieline.testkit.verification.history;

/** A broken promise. */
public record Violation(Check check, long timeMs, String message) {
  /** What was checked. docs/verification.md maps these to the promises. */
  public enum Check {
    MISSING_READING(false),
    EXTRA_READING(false),
    HIDDEN_READING(false),
    OLD_VALUE(false),
    WRONG_REPLY(false),
    WRONG_ROW(false),
    WRONG_PAGE(false),
    TWO_VALUES(false),
    VERSION_REGRESSION(false),
    WRONG_STATUS(false),
    WRONG_FEED_AGE(false),
    UNFLAGGED_CUT(false),
    ACKNOWLEDGED_ACROSS_CUT(false),
    STALE_COMMAND(false),
    UNJUSTIFIED_COMMAND(false),
    DUPLICATE_COMMAND(false),
    INHIBITED_COMMAND(false),
    NO_RECOVERY(false),
    SLOW_REPLY(true),
    SLOW_WRITE(true),
    SLOW_HEAL(true),
    SLOW_FAILOVER(true),
    LOST_COPY(true),
    UNFLAGGED_SILENCE(true),
    UNFLAGGED_HELD(true),
    FALSE_HELD(true),
    STALE_BY_SMALL_FEED(true),
    MISSING_COMMAND(true),
    BLOCKED_COMMAND(true),
    UNREPORTED_LOSS(true),
    FALSE_STALE(true);

    private final boolean dependsOnSpeed;

    Check(boolean dependsOnSpeed) {
      this.dependsOnSpeed = dependsOnSpeed;
    }

    /** Returns whether a correct cluster on an overloaded machine can fail this check. */
    public boolean dependsOnSpeed() {
      return dependsOnSpeed;
    }
  }
}
