package io.tieline.engine.rule.book;

import io.tieline.engine.rule.book.Decision.Evidence;
import io.tieline.engine.rule.book.Decision.Justification;
import io.tieline.engine.rule.book.Decision.Outcome;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HexFormat;

/**
 * A decision as it is logged, before {@link RuleBook} gives it an id and a sequence.
 *
 * @param revision the {@link RuleState#revision} for which it was made
 * @param outcome {@link Outcome#PENDING} stands for {@link Outcome#SHADOW} too
 * @param nonce random, so that a history that was rolled back repeats no command id
 */
public record DecisionProposal(
    String rule,
    long revision,
    int partitionId,
    Action action,
    long wallClockMs,
    Evidence evidence,
    Justification justification,
    Outcome outcome,
    long nonce) {
  /** Exceeds the lead over the clock of the sequences of format version 2, which were versions. */
  static final long SEQUENCE_OFFSET = 1L << 50;

  /** The rate at which the clock's lower bound on sequences rises, as for versions. */
  private static final long SEQUENCES_PER_SECOND = 1 << 20;

  RuleKey getKey() {
    return new RuleKey(rule, evidence.view());
  }

  /** Only the clock outlasts lost entries, and a rule's removal and addition elsewhere. */
  long getClockSequence() {
    return wallClockMs * SEQUENCES_PER_SECOND / 1_000;
  }

  String formatIdPrefix(long clusterId, long sequence) {
    return HexFormat.of().toHexDigits(clusterId) + "-" + partitionId + "-" + sequence;
  }

  public String formatIdSuffix() {
    return "-" + HexFormat.of().toHexDigits(nonce);
  }

  public WireWriter write(WireWriter output) {
    output.writeString(rule).writeVarLong(revision).writeVarLong(partitionId);
    evidence.write(output.writeVarLong(action.ordinal()).writeVarLong(wallClockMs));
    justification.write(output);
    return output.writeVarLong(outcome.ordinal()).writeLong(nonce);
  }

  public static DecisionProposal read(WireReader input) {
    return new DecisionProposal(
        input.readString(),
        input.readVarLong(),
        input.readVarInt(),
        input.readEnum(Action.values()),
        input.readVarLong(),
        Evidence.read(input),
        Justification.read(input),
        input.readEnum(Outcome.values()),
        input.readLong());
  }
}
