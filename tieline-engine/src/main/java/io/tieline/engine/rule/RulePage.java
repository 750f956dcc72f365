package io.tieline.engine.rule;

import io.tieline.engine.rule.book.Inhibit;
import io.tieline.engine.rule.book.RuleKey;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * One partition's answer to a {@link RuleFilter}.
 *
 * @param statuses by name and view
 * @param truncated whether further ones match
 * @param policyRevision see {@code RulePolicy.revision}
 * @param stagedRevision that of the {@code StagedEdit}; 0 without one
 * @param completedRevision that of the last rule file that the partition has applied completely
 */
record RulePage(
    int partitionId,
    List<RuleStatus> statuses,
    boolean truncated,
    long policyRevision,
    long stagedRevision,
    long completedRevision,
    List<WildcardStatus> wildcards,
    List<Inhibit> inhibits) {
  static final int MAX_STATUS_COUNT = 1_000;

  WireWriter write(WireWriter output) {
    return output
        .writeVarLong(partitionId)
        .writeList(statuses, (writer, status) -> status.write(writer))
        .writeBoolean(truncated)
        .writeVarLong(policyRevision)
        .writeVarLong(stagedRevision)
        .writeVarLong(completedRevision)
        .writeList(wildcards, (writer, wildcard) -> wildcard.write(writer))
        .writeList(inhibits, (writer, inhibit) -> inhibit.write(writer));
  }

  static RulePage read(WireReader input) {
    return new RulePage(
        input.readVarInt(),
        input.readList(RuleStatus::read),
        input.readBoolean(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readList(WildcardStatus::read),
        input.readList(Inhibit::read));
  }

  RuleKey getLastKey() {
    return statuses.getLast().rule().getKey();
  }
}
