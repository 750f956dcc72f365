package io.tieline.engine.rule;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * What a rule is doing, as its owner sees it.
 *
 * @param rule without its webhook
 * @param lastAction {@link Action#NONE} if the receiver may be in either state
 * @param lastActionUnixMs when {@code lastAction} was set; 0 before the first decision
 * @param sinceUnixMs when the phase began, or this owner first saw it
 * @param value the field, held contributions included
 * @param undeliveredAction that of the last command if it is pending or has expired; otherwise
 *     {@link Action#NONE}
 */
public record RuleStatus(
    Rule rule,
    Action lastAction,
    long lastActionUnixMs,
    Phase phase,
    Reason reason,
    long sinceUnixMs,
    long holdElapsedMs,
    long value,
    long sourceCount,
    long heldSourceCount,
    Action undeliveredAction) {
  /** Ordinals are sent on the wire. */
  public enum Phase {
    /** The value is not past the threshold of the next action. */
    IDLE,
    HOLDING,
    /** The hold has ended, and the rule waits for its sources to confirm it. */
    CONFIRMING,
    PAUSED,
    BLOCKED
  }

  /** Why a rule is paused or blocked. Ordinals are sent on the wire. */
  public enum Reason {
    NONE,
    VIEW_STALE,
    TOO_MANY_HELD,
    /** The value is past the threshold only with the held contributions. */
    DEPENDS_ON_HELD,
    /** A topology change has exported the rule and is not yet activated. */
    VIEW_MOVING,
    /** The last scan failed, so the hold cannot be confirmed. */
    SCAN_FAILED,
    /** The rule is armed, and has not been applied since its cluster was restored. */
    RESTORED_FROM_BACKUP,
    /**
     * The condition needs values of live sources that are old, or known zeros that may have ended.
     */
    DEPENDS_ON_OLD,
    /** It needs sources whose timestamps are over {@link Rule#maxClockLagMs} behind. */
    CLOCK_LAG
  }

  void write(WireWriter output) {
    rule.write(output);
    output.writeVarLong(lastAction.ordinal()).writeVarLong(lastActionUnixMs);
    output.writeVarLong(phase.ordinal()).writeVarLong(reason.ordinal()).writeVarLong(sinceUnixMs);
    output.writeVarLong(holdElapsedMs).writeSignedVarLong(value);
    output
        .writeVarLong(sourceCount)
        .writeVarLong(heldSourceCount)
        .writeVarLong(undeliveredAction.ordinal());
  }

  static RuleStatus read(WireReader input) {
    return new RuleStatus(
        Rule.read(input, Rule.FORMAT_VERSION),
        input.readEnum(Action.values()),
        input.readVarLong(),
        input.readEnum(Phase.values()),
        input.readEnum(Reason.values()),
        input.readVarLong(),
        input.readVarLong(),
        input.readSignedVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readEnum(Action.values()));
  }
}
