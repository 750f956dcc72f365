package io.tieline.engine.rule;

/** An operator's action that no partition has confirmed. No partition logs it after this. */
public final class ActionFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean resultUnknown;

  private ActionFailure(String message, boolean resultUnknown) {
    super(message, null, false, false);
    this.resultUnknown = resultUnknown;
  }

  static ActionFailure createRefused(String cause) {
    return new ActionFailure(cause + "; nothing was changed, so repeat the action", false);
  }

  static ActionFailure createUnknown(String cause) {
    return new ActionFailure(
        cause
            + "; the result is unknown, so check 'tieline rules list' before you repeat the action",
        true);
  }

  /** Returns whether a partition may have logged the action. */
  public boolean isResultUnknown() {
    return resultUnknown;
  }
}
