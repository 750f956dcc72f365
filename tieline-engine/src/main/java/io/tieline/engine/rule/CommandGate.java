package io.tieline.engine.rule;

import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Decision.Cause;
import io.tieline.engine.rule.book.RestoreRequest;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.engine.rule.book.RuleState;
import io.tieline.engine.rule.book.RuleStatus.Reason;

/**
 * The conditions that every command must meet at the moment of its decision, whatever has made it
 * due. Holds, timers and stored requests check none of their own.
 *
 * <p>Each replicated condition that closes the gate starts a new {@link RuleState#revision}, so the
 * book drops a proposal that it has overtaken.
 */
record CommandGate(RuleContext context, RuleBook book) {
  /** Who asks for a command. */
  enum Origin {
    /** The rule's condition. */
    RULE,
    /** The end of {@code restore_after_ms}. */
    TIMER,
    /** {@link RuleState#requestedRestore}. */
    STORED_REQUEST,
    /** {@link RuleState#pendingRequest}. */
    PENDING_REQUEST,
    /** An operator's present action on one view. */
    OPERATOR
  }

  /** Returns whether a decision may be proposed now. */
  boolean permitsDecision(RuleState state, Action action, Origin origin, RestoreSpread spread) {
    return action == Action.RESTORE
        ? spread.hasElapsed() && context.owner().getTimeMs() >= getEarliestRestoreMs(state, origin)
        : findRefusal(state, action, origin) == Reason.NONE;
  }

  /** Returns whether a decided command may be sent now. */
  boolean permitsAttempt(RuleState state, Decision command) {
    Origin origin = Origin.RULE;
    if (command.justification().cause() == Cause.OPERATOR) {
      origin = state.pendingRequest == null ? Origin.OPERATOR : Origin.PENDING_REQUEST;
    }
    return findRefusal(state, Action.NONE, origin) == Reason.NONE;
  }

  /**
   * Returns the owner time at which a restore's spread may start; {@link RestoreSpread#NEVER} while
   * the restore is refused.
   */
  long getEarliestRestoreMs(RuleState state, Origin origin) {
    if (findRefusal(state, Action.RESTORE, origin) != Reason.NONE) {
      return RestoreSpread.NEVER;
    }
    long minShedMs = state.rule.restoration().minShedMs();
    if (!isAutomatic(origin) || minShedMs == 0) {
      return 0;
    }
    // The minimum counts from the end of the delivery, which is not yet known.
    if (state.pendingSequence != 0) {
      return RestoreSpread.NEVER;
    }
    boolean mayHaveLostShed =
        state.lastAction == Action.NONE && state.unconfirmedAction == Action.NONE;
    long restartMs = context.owner().getGraph().getSources().getLastRestartMs();
    return Math.max(state.getEarliestRestoreMs(), mayHaveLostShed ? restartMs + minShedMs : 0);
  }

  private static boolean isAutomatic(Origin origin) {
    return origin == Origin.RULE || origin == Origin.TIMER;
  }

  /**
   * Returns what refuses {@code action} until an operator or another site intervenes.
   *
   * @param action {@link Action#NONE} for what refuses both actions
   */
  Reason findRefusal(RuleState state, Action action, Origin origin) {
    if (state.isSuspended(context.getClusterId())) {
      return Reason.RESTORED_FROM_BACKUP;
    }
    if (state.isDisarmed() && (isAutomatic(origin) || action == Action.SHED)) {
      return Reason.DISARMED;
    }
    if (origin == Origin.OPERATOR) {
      return Reason.NONE;
    }
    RestoreRequest request =
        origin == Origin.PENDING_REQUEST ? state.pendingRequest : state.requestedRestore;
    if (isAutomatic(origin)
        ? book.isInhibited(state)
        : state.isRequestBlocked(request, book.policy)) {
      return Reason.INHIBITED;
    }
    if (isAutomatic(origin)
        && action == Action.RESTORE
        && (state.needsOperator() || state.shedUnknown)) {
      return Reason.MANUAL_RESTORE;
    }
    return mayLackInhibits() ? Reason.INHIBITS_UNCONFIRMED : Reason.NONE;
  }

  private boolean mayLackInhibits() {
    return book.losses.mayLackInhibits(context.owner().getGraph());
  }
}
