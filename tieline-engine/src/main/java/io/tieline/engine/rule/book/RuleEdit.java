package io.tieline.engine.rule.book;

import io.tieline.raft.Replica;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Adds or replaces {@code rules}, removes the other rules in {@code removedNames}, and merges
 * {@code policy} into the partition's. Only {@code policy} has or changes wildcard rules.
 */
public record RuleEdit(
    List<Rule> rules, List<String> removedNames, long clusterId, RulePolicy policy) {
  /** Returns a log entry that applies the edit immediately. */
  byte[] encodeEntry() {
    return encodeEntry(RuleEntries.Command.EDIT);
  }

  /** Returns a log entry that makes it the partition's {@link StagedEdit}. */
  public byte[] encodeStagingEntry() {
    return encodeEntry(RuleEntries.Command.STAGE_EDIT);
  }

  private byte[] encodeEntry(RuleEntries.Command command) {
    byte[] body = encodeBody();
    byte[] entry = RuleEntries.startCommand(command).writeRaw(body, 0, body.length).toByteArray();
    if (entry.length > Replica.MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException(
          "the %d rules of one partition take %d bytes; the limit is %d"
              .formatted(rules.size(), entry.length, Replica.MAX_COMMAND_BYTES));
    }
    return entry;
  }

  /** Stores each distinct CA file once. */
  byte[] encodeBody() {
    List<String> webhookCas = rules.stream().map(Rule::webhookCa).distinct().toList();
    WireWriter encoding =
        new WireWriter()
            .writeList(rules, (output, rule) -> rule.withWebhookCa("").write(output))
            .writeList(removedNames, WireWriter::writeString)
            .writeLong(clusterId)
            .writeList(webhookCas, WireWriter::writeString)
            .writeList(
                rules, (output, rule) -> output.writeVarLong(webhookCas.indexOf(rule.webhookCa())));
    return policy.write(encoding).toByteArray();
  }

  /** An edit of format version 2 ends with the removed names, and one of format 3 has no policy. */
  static RuleEdit read(WireReader input) {
    List<Rule> rules = input.readList(reader -> Rule.read(reader, Rule.FORMAT_VERSION));
    List<String> removedNames = input.readList(WireReader::readString);
    if (!input.hasRemaining()) {
      return new RuleEdit(rules, removedNames, RuleState.NO_CLUSTER, RulePolicy.EMPTY);
    }
    long clusterId = input.readLong();
    return new RuleEdit(
        readWebhookCas(input, rules),
        removedNames,
        clusterId,
        input.hasRemaining() ? RulePolicy.read(input) : RulePolicy.EMPTY);
  }

  private static List<Rule> readWebhookCas(WireReader input, List<Rule> rules) {
    List<String> webhookCas = input.readList(WireReader::readString);
    List<Integer> indexes = input.readList(reader -> reader.readIndex(webhookCas.size()));
    if (indexes.size() != rules.size()) {
      throw new MalformedDataException(
          "an edit has " + indexes.size() + " CA indexes for " + rules.size() + " rules");
    }
    return IntStream.range(0, rules.size())
        .mapToObj(index -> rules.get(index).withWebhookCa(webhookCas.get(indexes.get(index))))
        .toList();
  }
}
