package io.tieline.engine.rule.book;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * What a rule is doing, as its owner sees it.
 *
 * @param rule without its webhook
 * @param sinceUnixMs when the phase began, or this owner first saw it
 * @param value the field, held contributions included
 * @param unprovenSourceCount as of the last scan; -1 before the first
 */
public record RuleStatus(
    Rule rule,
    int partitionId,
    CommandStatus command,
    Phase phase,
    Reason reason,
    long sinceUnixMs,
    long holdElapsedMs,
    long value,
    long sourceCount,
    long heldSourceCount,
    long unprovenSourceCount) {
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
    /** It needs sources whose clock lag exceeds {@link Rule#maxClockLagMs}. */
    CLOCK_LAG,
    /** It needs a value that may be a device's code for "no data". */
    NO_DATA_CODE,
    /** The restore condition fails with the load that the shed may have disconnected. */
    DEPENDS_ON_SHED,
    /** The rule was disarmed or removed before its shed was restored. */
    DISARMED,
    INHIBITED,
    /** The parameter of the rule's {@link io.tieline.api.PercentField} is not positive. */
    NO_RATING,
    /** Only an operator restores: the rule says so, or an operator sent the shed. */
    MANUAL_RESTORE,
    /** The restore waits for {@link Restoration#minShedMs} or {@link Restoration#spreadMs}. */
    RESTORE_DELAYED,
    /** The partition may have lost an inhibit that another site has. */
    INHIBITS_UNCONFIRMED
  }

  public void write(WireWriter output) {
    rule.write(output);
    command.write(output.writeVarLong(partitionId));
    output.writeVarLong(phase.ordinal()).writeVarLong(reason.ordinal()).writeVarLong(sinceUnixMs);
    output.writeVarLong(holdElapsedMs).writeSignedVarLong(value);
    output
        .writeVarLong(sourceCount)
        .writeVarLong(heldSourceCount)
        .writeSignedVarLong(unprovenSourceCount);
  }

  public static RuleStatus read(WireReader input) {
    return new RuleStatus(
        Rule.read(input, Rule.FORMAT_VERSION),
        input.readVarInt(),
        CommandStatus.read(input),
        input.readEnum(Phase.values()),
        input.readEnum(Reason.values()),
        input.readVarLong(),
        input.readVarLong(),
        input.readSignedVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readSignedVarLong());
  }
}
