package io.tieline.engine.rule.book;

import io.tieline.engine.rule.book.Decision.Cause;
import io.tieline.engine.rule.book.Decision.Outcome;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The newest decisions of a partition, and every pending one. */
public final class AuditLog {
  private static final int BASE_DECISION_COUNT = 4_000;

  /** Each rule state beyond this number adds room for a shed and its restore. */
  private static final int BASE_RULE_COUNT = 1_000;

  /** A command that arrives with a moved rule can have the sequence of another rule's decision. */
  private record Key(long sequence, RuleKey rule) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      return sequence == other.sequence
          ? rule.compareTo(other.rule)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final TreeMap<Key, Decision> decisions = new TreeMap<>();

  /** The sequences of each rule's decisions. */
  private final Map<RuleKey, TreeSet<Long>> sequences = new HashMap<>();

  /** When the newest expired command expired; 0 if there is none. */
  private long lastExpiryUnixMs;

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
    putDecision(decision);
    sequences.computeIfAbsent(decision.getKey(), _ -> new TreeSet<>()).add(decision.sequence());
  }

  private void putDecision(Decision decision) {
    decisions.put(new Key(decision.sequence(), decision.getKey()), decision);
    if (decision.outcome() == Outcome.EXPIRED) {
      lastExpiryUnixMs = Math.max(lastExpiryUnixMs, decision.getExpiresUnixMs());
    }
  }

  private void removeDecision(Key key) {
    decisions.remove(key);
    sequences.computeIfPresent(
        key.rule(), (rule, kept) -> kept.remove(key.sequence()) && kept.isEmpty() ? null : kept);
  }

  /** Removes the oldest decisions that are not pending, while there are too many. */
  void removeOldestDecision(int ruleCount) {
    int excess =
        decisions.size() - BASE_DECISION_COUNT - 2 * Math.max(0, ruleCount - BASE_RULE_COUNT);
    if (excess > 0) {
      decisions.entrySet().stream()
          .filter(entry -> entry.getValue().outcome() != Outcome.PENDING)
          .limit(Math.min(2, excess))
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::removeDecision);
    }
  }

  /**
   * A rule repeats a command that has expired, and can be blocked again and again. Of such a
   * series, the log keeps the first and the last two decisions. Call this before adding {@code
   * next}.
   */
  void removeRepetition(DecisionProposal next) {
    TreeSet<Long> kept = sequences.get(next.getKey());
    if (kept == null) {
      return;
    }
    List<Decision> series = new ArrayList<>();
    for (long sequence : kept.descendingSet()) {
      Decision decision = Objects.requireNonNull(decisions.get(new Key(sequence, next.getKey())));
      if (decision.action() != next.action()
          || decision.justification().cause() == Cause.OPERATOR
          || (decision.outcome() != Outcome.EXPIRED && decision.outcome() != Outcome.BLOCKED)) {
        break;
      }
      if (decision.outcome()
          == (next.outcome() == Outcome.BLOCKED ? Outcome.BLOCKED : Outcome.EXPIRED)) {
        series.add(decision);
      }
    }
    if (series.size() > 2) {
      removeDecision(new Key(series.get(1).sequence(), next.getKey()));
    }
  }

  @Nullable Decision findPendingCommand(RuleState state) {
    return state.pendingSequence == 0
        ? null
        : decisions.get(new Key(state.pendingSequence, state.getKey()));
  }

  void removePendingCommand(RuleState state) {
    removeDecision(new Key(state.pendingSequence, state.getKey()));
  }

  /** Gives the pending command of {@code state}, if any, its final outcome. */
  void endDelivery(RuleState state, Outcome outcome, Delivery delivery) {
    Decision command = findPendingCommand(state);
    if (command != null) {
      putDecision(command.withOutcome(outcome, delivery));
    }
    state.pendingSequence = 0;
    state.pendingRequest = null;
  }

  /**
   * Records that the receiver has confirmed the superseded restore with {@code sequence}. Returns
   * whether the rule's own shed is the only command since.
   */
  boolean confirmSupersededRestore(RuleKey rule, long sequence) {
    Decision restore = decisions.get(new Key(sequence, rule));
    if (restore == null
        || restore.action() != Action.RESTORE
        || restore.outcome() != Outcome.SUPERSEDED) {
      return false;
    }
    putDecision(restore.withOutcome(Outcome.SUPERSEDED, Delivery.CONFIRMED));
    List<Decision> laterCommands =
        Objects.requireNonNull(sequences.get(rule)).tailSet(sequence, false).stream()
            .map(later -> Objects.requireNonNull(decisions.get(new Key(later, rule))))
            .filter(decision -> decision.outcome() != Outcome.BLOCKED)
            .toList();
    return laterCommands.size() == 1
        && laterCommands.getFirst().action() == Action.SHED
        && laterCommands.getFirst().justification().cause() != Cause.OPERATOR;
  }

  boolean hasDecision(DecisionProposal proposal) {
    return findDecision(proposal.formatIdSuffix()).isPresent();
  }

  /** {@code idSuffix} is a {@link DecisionProposal#formatIdSuffix}. */
  public Optional<Decision> findDecision(String idSuffix) {
    return decisions.descendingMap().values().stream()
        .filter(decision -> decision.id().endsWith(idSuffix))
        .findFirst();
  }

  public long getLastExpiryUnixMs() {
    return lastExpiryUnixMs;
  }

  /** Returns the decisions that {@code filter} selects, newest first. */
  List<Decision> listDecisions(DecisionFilter filter) {
    return filter.selectDecisions(decisions.descendingMap().values());
  }

  void writeSnapshot(WireWriter output) {
    output
        .writeList(decisions.values(), (writer, decision) -> decision.write(writer))
        .writeVarLong(lastSequence);
  }

  void restoreSnapshot(WireReader input, int formatVersion) {
    decisions.clear();
    sequences.clear();
    lastExpiryUnixMs = 0;
    lastSequence = 0;
    input.readList(Decision::read).forEach(this::addDecision);
    raiseLastSequence(formatVersion > 1 ? input.readVarLong() : 0);
  }
}
