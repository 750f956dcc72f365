package io.tieline.engine.rule;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The replicated state of one rule. Only {@link RuleBook} changes it. */
final class RuleState {
  Rule rule;

  /** The log index of the last change of {@link #rule} or {@link #lastAction}. */
  long revision;

  /** {@link Action#NONE} if the receiver may be in either state. */
  Action lastAction = Action.RESTORE;

  /** When {@link #lastAction} was set; 0 before the first decision. */
  long lastActionUnixMs;

  /** The id of the version history in which {@link #lastAction} was decided. */
  long historyId;

  /** The command that is being delivered; 0 for none. */
  long pendingSequence;

  /** Whether another partition may have imported the rule, so that it must not change here. */
  boolean moving;

  /** The hold as the owner last logged it. */
  @Nullable Hold hold;

  RuleState(Rule rule, long revision) {
    this.rule = rule;
    this.revision = revision;
  }

  void startRevision(long index) {
    revision = index;
    hold = null;
  }

  /** Writes the state with owner times relative to {@code baseMs}. */
  void write(WireWriter output, long baseMs) {
    rule.write(output);
    output.writeVarLong(revision).writeVarLong(lastAction.ordinal()).writeVarLong(pendingSequence);
    output
        .writeLong(historyId)
        .writeVarLong(lastActionUnixMs)
        .writeBoolean(moving)
        .writeBoolean(hold != null);
    if (hold != null) {
      hold.write(output, baseMs);
    }
  }

  static RuleState read(WireReader input, int formatVersion, long baseMs) {
    RuleState state = new RuleState(Rule.read(input, formatVersion), input.readVarLong());
    state.lastAction = input.readEnum(Action.values());
    state.pendingSequence = input.readVarLong();
    if (formatVersion > 1) {
      state.historyId = input.readLong();
      state.lastActionUnixMs = input.readVarLong();
      state.moving = input.readBoolean();
      state.hold = input.readBoolean() ? Hold.read(input, baseMs) : null;
    }
    return state;
  }
}
