package io.tieline.engine.rule;

import io.tieline.engine.partition.state.EntryType;
import io.tieline.engine.rule.Decision.Evidence;
import io.tieline.engine.rule.Decision.Outcome;
import io.tieline.raft.Replica;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Encodes the log entries that {@link RuleBook} applies. */
final class RuleEntries {
  private RuleEntries() {}

  /** Adds or replaces {@code rules}, after removing those named in {@code removedNames}. */
  static byte[] encodeEdit(long clusterId, List<Rule> rules, List<String> removedNames) {
    List<String> webhookCas = rules.stream().map(Rule::webhookCa).distinct().toList();
    byte[] entry =
        startEntry(EntryType.RULE_EDIT)
            .writeList(
                rules, (output, rule) -> rule.withWebhook(rule.webhookUrl(), "").write(output))
            .writeList(removedNames, WireWriter::writeString)
            .writeLong(clusterId)
            .writeList(webhookCas, WireWriter::writeString)
            .writeList(
                rules, (output, rule) -> output.writeVarLong(webhookCas.indexOf(rule.webhookCa())))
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

  /** Returns {@code rules} with their CA files, each of which {@link #encodeEdit} stores once. */
  static List<Rule> readWebhookCas(WireReader input, List<Rule> rules) {
    List<String> webhookCas = input.readList(WireReader::readString);
    List<Integer> indexes = input.readList(reader -> reader.readIndex(webhookCas.size()));
    if (indexes.size() != rules.size()) {
      throw new MalformedDataException(
          "an edit has " + indexes.size() + " CA indexes for " + rules.size() + " rules");
    }
    return IntStream.range(0, rules.size())
        .mapToObj(index ->
            rules
                .get(index)
                .withWebhook(rules.get(index).webhookUrl(), webhookCas.get(indexes.get(index))))
        .toList();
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
    return output
        .writeBoolean(blocked)
        .writeLong(nonce)
        .writeVarLong(RuleBook.SEQUENCE_OFFSET)
        .toByteArray();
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
