package io.tieline.engine.rule.book;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The members of an {@code operator_action} event.
 *
 * @param rule empty for all rules
 * @param operator the name of the operator's token; empty without tokens
 */
public record OperatorAction(
    String action, String rule, @Nullable ActorAddress view, String operator, String reason) {

  /**
   * Runs {@code application} of the command in {@code input}, and logs the event unless the command
   * is refused without effect, or repeats an inhibit or a release that {@code policy} has.
   */
  void applyCommand(WireReader input, RulePolicy policy, ActorGraph graph, Runnable application) {
    WireReader command = input.createDuplicate();
    if (command.readEnum(RuleEntries.Command.values()) == RuleEntries.Command.MERGE_POLICY
        && policy.containsInhibitsOf(RulePolicy.read(command))) {
      return;
    }
    try {
      application.run();
    } catch (IllegalArgumentException exception) {
      if (String.valueOf(exception.getMessage()).endsWith(RuleBook.MOVING_MESSAGE)) {
        logEvent(graph);
      }
      throw exception;
    }
    logEvent(graph);
  }

  void logEvent(ActorGraph graph) {
    RuleEvents.logAction(graph, action, rule, view, operator, reason);
  }

  WireWriter write(WireWriter output) {
    return RuleKey.writeOptionalView(output.writeString(action).writeString(rule), view)
        .writeString(operator)
        .writeString(reason);
  }

  static OperatorAction read(WireReader input) {
    return new OperatorAction(
        input.readString(),
        input.readString(),
        RuleKey.readOptionalView(input),
        input.readString(),
        input.readString());
  }
}
