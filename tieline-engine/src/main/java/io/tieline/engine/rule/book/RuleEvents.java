package io.tieline.engine.rule.book;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.recording.EventRows;
import io.tieline.engine.rule.book.Decision.Cause;
import io.tieline.engine.rule.book.Decision.Justification;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Appends decisions and operators' actions to the event log, while their entries are applied. */
final class RuleEvents {

  private RuleEvents() {}

  static void logDecision(
      ActorGraph graph, DecisionProposal proposal, long sequence, boolean armed) {
    String action = proposal.action().name().toLowerCase(Locale.ROOT);
    Justification justification = proposal.justification();
    Map<String, Object> value = new LinkedHashMap<>();
    value.put("rule", proposal.rule());
    value.put("action", action);
    value.put("sequence", sequence);
    value.put("armed", armed);
    value.put("sends_command", armed && proposal.outcome() == Decision.Outcome.PENDING);
    value.put("cause", justification.cause().name().toLowerCase(Locale.ROOT));
    graph
        .getRecording()
        .appendEvent(
            EventRows.DECISION_TYPE, proposal.evidence().view(), proposal.wallClockMs(), value);
    if (justification.cause() == Cause.OPERATOR) {
      logAction(
          graph,
          action,
          proposal.rule(),
          proposal.evidence().view(),
          justification.operator(),
          justification.reason());
    }
  }

  /** {@code rule} is empty for all rules. */
  static void logAction(
      ActorGraph graph,
      String action,
      String rule,
      @Nullable ActorAddress view,
      String token,
      String reason) {

    Map<String, Object> value = new LinkedHashMap<>();
    value.put("action", action);
    value.put("rule", rule);
    value.put("token", token);
    value.put("reason", reason);
    graph
        .getRecording()
        .appendEvent(EventRows.OPERATOR_ACTION_TYPE, view, graph.getWallClockMs(), value);
  }
}
