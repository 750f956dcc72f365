package io.tieline.engine.rule;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.book.OperatorAction;
import io.tieline.engine.rule.book.Rule;
import org.jspecify.annotations.Nullable;

/**
 * What an operator's action applies to, and who takes it.
 *
 * @param name empty for all rules
 * @param view null for all of the rule's views, or for the only one that the action can apply to
 * @param operator the name of the operator's token; empty without tokens
 */
public record OperatorRequest(
    String name, @Nullable ActorAddress view, String operator, String reason) {
  public static final int MAX_REASON_LENGTH = 500;

  public OperatorRequest {
    if (reason.isBlank()
        || reason.length() > MAX_REASON_LENGTH
        || reason.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "reason must be one line of 1 to " + MAX_REASON_LENGTH + " characters");
    }
    if ((!name.isEmpty() && !ActorAddress.isValidId(name))
        || (view != null && view.toString().length() > 2 * ActorAddress.MAX_ID_BYTES)) {
      throw new IllegalArgumentException(
          "a name or an id has at most " + ActorAddress.MAX_ID_BYTES + " bytes");
    }
    if (name.isEmpty() && view != null) {
      throw new IllegalArgumentException("view needs the name of a rule");
    }
  }

  /** Returns whether {@link #view} has the id {@link Rule#WILDCARD_ID}. */
  public boolean hasWildcardView() {
    return view != null && view.id().equals(Rule.WILDCARD_ID);
  }

  /** Returns null for all views. */
  @Nullable ActorAddress getSingleView() {
    return hasWildcardView() ? null : view;
  }

  RuleFilter createFilter() {
    return new RuleFilter(name, getSingleView(), null, null);
  }

  public String describeTarget() {
    return name.isEmpty() ? "all rules" : "rule " + name + (view == null ? "" : " on " + view);
  }

  OperatorAction createAction(String action) {
    return new OperatorAction(action, name, getSingleView(), operator, reason);
  }
}
