package io.tieline.engine.rule;

import io.tieline.engine.rule.Decision.Outcome;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The newest decisions of a partition, and every pending one. */
final class AuditLog {
  static final int MAX_DECISION_COUNT = 4_000;

  /** A command that arrives with a moved rule can have the sequence of another rule's decision. */
  private record Key(long sequence, String rule) {}

  private final TreeMap<Key, Decision> decisions =
      new TreeMap<>(Comparator.comparingLong(Key::sequence).thenComparing(Key::rule));

  /** The highest sequence that this partition, or a former one of its rules, has issued. */
  private long lastSequence;

  long getLastSequence() {
    return lastSequence;
  }

  void raiseLastSequence(long sequence) {
    lastSequence = Math.max(lastSequence, sequence);
  }

  void addDecision(Decision decision) {
    raiseLastSequence(decision.sequence());
    decisions.put(new Key(decision.sequence(), decision.rule()), decision);
    if (decisions.size() > MAX_DECISION_COUNT) {
      decisions.entrySet().stream()
          .filter(entry -> entry.getValue().outcome() != Outcome.PENDING)
          .findFirst()
          .ifPresent(oldest -> decisions.remove(oldest.getKey()));
    }
  }

  @Nullable Decision findPendingCommand(RuleState state) {
    return decisions.get(new Key(state.pendingSequence, state.rule.name()));
  }

  void removePendingCommand(RuleState state) {
    decisions.remove(new Key(state.pendingSequence, state.rule.name()));
  }

  /** Gives the pending command of {@code state}, if any, its final outcome. */
  void endDelivery(RuleState state, Outcome outcome, Delivery delivery) {
    decisions.computeIfPresent(
        new Key(state.pendingSequence, state.rule.name()),
        (key, decision) -> decision.withOutcome(outcome, delivery));
    state.pendingSequence = 0;
  }

  boolean hasDecision(DecisionProposal proposal) {
    String suffix = proposal.formatIdSuffix();
    return decisions.values().stream().anyMatch(decision -> decision.id().endsWith(suffix));
  }

  /** Returns when the newest expired command expired; 0 if there is none. */
  long getLastExpiryUnixMs() {
    return decisions.values().stream()
        .filter(decision -> decision.outcome() == Outcome.EXPIRED)
        .mapToLong(Decision::getExpiresUnixMs)
        .max()
        .orElse(0);
  }

  List<Decision> listNewestDecisions(int limit) {
    return decisions.descendingMap().values().stream().limit(limit).toList();
  }

  void writeSnapshot(WireWriter output) {
    output
        .writeList(decisions.values(), (writer, decision) -> decision.write(writer))
        .writeVarLong(lastSequence);
  }

  void restoreSnapshot(WireReader input, int formatVersion) {
    decisions.clear();
    lastSequence = 0;
    input.readList(Decision::read).forEach(this::addDecision);
    raiseLastSequence(formatVersion > 1 ? input.readVarLong() : 0);
  }
}
