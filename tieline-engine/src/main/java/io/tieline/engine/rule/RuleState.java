package io.tieline.engine.rule;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The replicated state of one rule. Only {@link RuleBook} changes it. */
final class RuleState {
  static final long NO_CLUSTER = 0;

  /** The stored flags. Format version 2 has only the first. */
  private static final int MOVING = 1;

  private static final int HAS_CLUSTER_ID = 2;
  private static final int HAS_EXPIRED_ACTION = 4;

  Rule rule;

  /** The cluster in which an operator last applied the rule. Format versions 1 and 2 have none. */
  long clusterId;

  /** The log index of the last change of {@link #rule} or {@link #lastAction}. */
  long revision;

  /** {@link Action#NONE} if the receiver may be in either state. */
  Action lastAction = Action.RESTORE;

  /** The action of the last command if that has expired; otherwise {@link Action#NONE}. */
  Action expiredAction = Action.NONE;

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

  RuleState(Rule rule, long revision, long clusterId) {
    this.rule = rule;
    this.revision = revision;
    this.clusterId = clusterId;
  }

  /** Returns whether the rule was armed in another cluster, from whose backup it has come. */
  boolean isSuspended(long runningClusterId) {
    return rule.armed() && clusterId != NO_CLUSTER && clusterId != runningClusterId;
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
        .writeByte((moving ? MOVING : 0) | HAS_CLUSTER_ID | HAS_EXPIRED_ACTION)
        .writeLong(clusterId)
        .writeVarLong(expiredAction.ordinal())
        .writeBoolean(hold != null);
    if (hold != null) {
      hold.write(output, baseMs);
    }
  }

  static RuleState read(WireReader input, int formatVersion, long baseMs) {
    RuleState state =
        new RuleState(Rule.read(input, formatVersion), input.readVarLong(), NO_CLUSTER);
    state.lastAction = input.readEnum(Action.values());
    state.pendingSequence = input.readVarLong();
    if (formatVersion > 1) {
      state.historyId = input.readLong();
      state.lastActionUnixMs = input.readVarLong();
      int flags = input.readIndex(2 * HAS_EXPIRED_ACTION);
      state.moving = (flags & MOVING) != 0;
      state.clusterId = (flags & HAS_CLUSTER_ID) == 0 ? NO_CLUSTER : input.readLong();
      state.expiredAction =
          (flags & HAS_EXPIRED_ACTION) == 0 ? Action.NONE : input.readEnum(Action.values());
      state.hold = input.readBoolean() ? Hold.read(input, baseMs) : null;
    }
    return state;
  }
}
