package io.tieline.engine.rule.book;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.rule.book.Decision.Evidence;
import io.tieline.engine.rule.book.Decision.Justification;
import io.tieline.engine.rule.book.Decision.Outcome;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.runtime.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rule entries of formats 1 to 3 with their original results. Format 3 has the entries
 * of {@code formatVersion} 2. They set no state that a snapshot of their format lacks, because
 * replicas must agree wherever their snapshots end.
 */
record FormerRuleEntries(RuleBook book, int formatVersion) {
  /** Version 1 removes every rule that it does not list. */
  RuleEdit readEdit(WireReader input) {
    return formatVersion > 1
        ? RuleEdit.read(input)
        : new RuleEdit(
            input.readList(reader -> Rule.read(reader, 1)),
            book.listActiveNames(),
            RuleState.NO_CLUSTER,
            RulePolicy.EMPTY);
  }

  /** These formats have one state for each name. */
  @Nullable RuleState findState(String name) {
    return book.getRules().stream()
        .filter(state -> state.rule.name().equals(name))
        .findFirst()
        .orElse(null);
  }

  /** {@code version} is that of the entry. */
  void applyDecision(long index, long version, WireReader input, ActorGraph graph) {
    RuleState state = findState(input.readString());
    if (state == null || state.revision != input.readVarLong() || state.moving) {
      return;
    }
    int partitionId = input.readVarInt();
    Action action = input.readEnum(Action.values());
    long wallClockMs = input.readVarLong();
    Evidence evidence = Evidence.read(input);
    boolean blocked =
        formatVersion > 1 ? input.readBoolean() : evidence.status() != ViewStatus.FRESH;
    DecisionProposal proposal =
        new DecisionProposal(
            state.rule.name(),
            state.revision,
            partitionId,
            action,
            wallClockMs,
            evidence,
            Justification.UNRECORDED,
            blocked ? Outcome.BLOCKED : Outcome.PENDING,
            formatVersion > 1 ? input.readLong() : 0);
    if (formatVersion > 1) {
      long minSequence =
          input.hasRemaining()
              ? proposal.getClockSequence() + input.readVarLong()
              : Math.max(version, proposal.getClockSequence());
      book.recordDecision(index, state, proposal, minSequence, graph);
      return;
    }
    String id = proposal.formatIdPrefix(graph.getSettings().clusterId(), index);
    book.addDecision(index, state, proposal, id, index, graph);
    if (!blocked) {
      state.historyId = 0;
      state.lastActionUnixMs = 0;
    }
  }

  /** Version 1 does not name the rule. */
  void applyDelivery(long index, WireReader input) {
    long sequence = input.readVarLong();
    Outcome outcome = input.readEnum(Outcome.values());
    RuleState state =
        formatVersion > 1
            ? findState(input.readString())
            : book.getRules().stream()
                .filter(candidate -> candidate.pendingSequence == sequence)
                .findFirst()
                .orElse(null);
    if (state != null && book.endDelivery(index, state, sequence, outcome.inferDelivery())) {
      state.delivery = Delivery.NONE;
      if (formatVersion == 1 && outcome == Outcome.EXPIRED) {
        state.lastActionUnixMs = 0;
        state.unconfirmedAction = Action.NONE;
      }
    }
  }

  /** A snapshot of format version 2 has the expired actions only in the audit log. */
  void restoreExpiredActions() {
    for (Decision decision :
        book.audit.listDecisions(DecisionFilter.selectNewest(Integer.MAX_VALUE))) {
      RuleState state = book.rules.get(decision.getKey());
      if (state != null
          && decision.outcome() == Outcome.EXPIRED
          && state.lastAction == Action.NONE
          && state.lastActionUnixMs == decision.getExpiresUnixMs()) {
        state.unconfirmedAction = decision.action();
      }
    }
  }
}
