package io.tieline.engine.rule;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.RuleKey;
import io.tieline.engine.rule.book.RuleState;
import io.tieline.engine.rule.book.RuleStatus.Phase;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rule states that match each component, by name and view. Without any of the first
 * three, it omits the states of wildcard rules, unless they are removed.
 *
 * @param rule empty for any
 * @param after the last state of the previous page; null for the first page
 */
public record RuleFilter(
    String rule,
    @Nullable ActorAddress view,
    @Nullable Selection selection,
    @Nullable RuleKey after) {
  public static final RuleFilter DEFAULT = new RuleFilter("", null, null, null);

  /** A class of rule states. Ordinals are sent on the wire. */
  public enum Selection {
    ALL,
    SHED,
    UNKNOWN,
    AWAITING_RESTORE,
    HOLDING,
    BLOCKED,
    INHIBITED,
    /** The last command is being sent. Such a state counts as {@link #SHED}. */
    PENDING,
    /** The last command is pending, or has ended unconfirmed. */
    UNDELIVERED;

    boolean includesWatch(RuleWatch watch) {
      RuleState state = watch.state;
      Phase phase = watch.getCountedPhase();
      return switch (this) {
        case ALL -> true;
        case SHED -> state.getReceiverState() == Action.SHED;
        case UNKNOWN -> state.getReceiverState() == Action.NONE;
        case AWAITING_RESTORE -> state.isAwaitingRestore();
        case HOLDING ->
            phase == Phase.HOLDING || phase == Phase.CONFIRMING || phase == Phase.PAUSED;
        case BLOCKED -> phase == Phase.BLOCKED && !state.isAwaitingRestore();
        case INHIBITED -> watch.isInhibited();
        case PENDING -> state.pendingSequence != 0;
        case UNDELIVERED -> state.pendingSequence != 0 || state.unconfirmedAction != Action.NONE;
      };
    }
  }

  RuleFilter continueAfter(RuleKey key) {
    return new RuleFilter(rule, view, selection, key);
  }

  /** Checks all but {@link #selection}. */
  boolean includesState(RuleState state) {
    boolean filtered = !rule.isEmpty() || view != null || selection != null;
    return (filtered || !state.wildcard || state.removed)
        && (rule.isEmpty() || rule.equals(state.rule.name()))
        && (view == null || view.equals(state.rule.view()))
        && (after == null || state.getKey().compareTo(after) > 0);
  }

  WireWriter write(WireWriter output) {
    RuleKey.writeOptionalView(output.writeString(rule), view).writeBoolean(selection != null);
    if (selection != null) {
      output.writeVarLong(selection.ordinal());
    }
    output.writeBoolean(after != null);
    return after == null ? output : after.write(output);
  }

  static RuleFilter read(WireReader input) {
    return new RuleFilter(
        input.readString(),
        RuleKey.readOptionalView(input),
        input.readBoolean() ? input.readEnum(Selection.values()) : null,
        input.readBoolean() ? RuleKey.read(input) : null);
  }
}
