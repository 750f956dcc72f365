package io.tieline.engine.rule;

import io.tieline.api.ActorAddress;
import org.jspecify.annotations.Nullable;

/**
 * An operator's restore of one rule.
 *
 * @param view null selects the only view on which the rule is not restored
 * @param operator the name of the operator's token; empty without tokens
 * @param sendsCommand false only records that the load was restored by other means
 */
public record RestoreRequest(
    String name,
    @Nullable ActorAddress view,
    String operator,
    String reason,
    boolean sendsCommand) {
  public static final int MAX_REASON_LENGTH = 500;

  public RestoreRequest {
    if (reason.isBlank()
        || reason.length() > MAX_REASON_LENGTH
        || reason.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "reason must be one line of 1 to " + MAX_REASON_LENGTH + " characters");
    }
  }
}
