package io.tieline.engine.rule;

import io.tieline.engine.partition.state.EntryType;
import io.tieline.engine.rule.Decision.Evidence;
import io.tieline.engine.rule.Decision.Outcome;
import io.tieline.raft.Replica;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Map;

/** Encodes the log entries that {@link RuleBook} applies. */
final class RuleEntries {
  private RuleEntries() {}

  /** Adds or replaces {@code rules}, after removing those named in {@code removedNames}. */
  static byte[] encodeEdit(List<Rule> rules, List<String> removedNames) {
    byte[] entry =
        startEntry(EntryType.RULE_EDIT)
            .writeList(rules, (output, rule) -> rule.write(output))
            .writeList(removedNames, WireWriter::writeString)
            .toByteArray();
    if (entry.length > Replica.MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException(
          "the "
              + rules.size()
              + " rules of one partition take "
              + entry.length
              + " bytes; the limit is "
              + Replica.MAX_COMMAND_BYTES);
    }
    return entry;
  }

  /** {@code nonce} is random, so that a history that was rolled back repeats no command id. */
  static byte[] encodeDecision(
      int partitionId,
      RuleState state,
      Action action,
      Evidence evidence,
      long wallClockMs,
      boolean blocked,
      long nonce) {
    WireWriter output = startEntry(EntryType.RULE_DECISION).writeString(state.rule.name());
    output.writeVarLong(state.revision).writeVarLong(partitionId);
    evidence.write(output.writeVarLong(action.ordinal()).writeVarLong(wallClockMs));
    return output.writeBoolean(blocked).writeLong(nonce).toByteArray();
  }

  static byte[] encodeDelivery(Decision command, Outcome outcome) {
    return startEntry(EntryType.RULE_DELIVERY)
        .writeVarLong(command.sequence())
        .writeVarLong(outcome.ordinal())
        .writeString(command.rule())
        .toByteArray();
  }

  /** Replaces the holds of all rules. {@code timeMs} is the owner time. */
  static byte[] encodeHolds(Map<RuleState, Hold> holds, long timeMs) {
    WireWriter output =
        startEntry(EntryType.RULE_HOLDS).writeVarLong(timeMs).writeVarLong(holds.size());
    holds.forEach((state, hold) ->
        hold.write(output.writeString(state.rule.name()).writeVarLong(state.revision), timeMs));
    return output.toByteArray();
  }

  private static WireWriter startEntry(EntryType type) {
    return new WireWriter().writeByte(type.ordinal());
  }
}
