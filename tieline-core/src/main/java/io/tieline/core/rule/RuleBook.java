package io.tieline.core.rule;

import io.tieline.api.ActorAddress;
import io.tieline.core.partition.state.ActorGraph;
import io.tieline.core.partition.state.EntryType;
import io.tieline.core.rule.Decision.Evidence;
import io.tieline.core.rule.Decision.Outcome;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.wire.WireReader;
import io.tieline.protocol.wire.WireWriter;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicated rules of a partition, what each last commanded, and the audit log.
 *
 * <p>A decision names the revision of the rule that it was made for, and is dropped if the rule has
 * changed or decided since. So one decision gets one id, whichever owners propose it.
 */
public final class RuleBook {
  public static final int MAX_RULE_COUNT = 1_000;
  static final int MAX_DECISION_COUNT = 4_000;

  /**
   * @param revision the log index of the last change of the rule or of {@code lastAction}
   * @param lastAction {@link Action#NONE} after a command expired, when the receiver may be in
   *     either state
   * @param pendingSequence the command that is being delivered; 0 for none
   */
  record RuleState(Rule rule, long revision, Action lastAction, long pendingSequence) {}

  private final TreeMap<String, RuleState> rules = new TreeMap<>();
  private final TreeMap<Long, Decision> decisions = new TreeMap<>();

  /** Returns the command that replaces all rules of a partition. */
  public static byte[] encodeRules(List<Rule> rules) {
    return new WireWriter()
        .writeByte(EntryType.RULES.ordinal())
        .writeList(rules, (output, rule) -> rule.write(output))
        .toByteArray();
  }

  static byte[] encodeDecision(
      int partitionId, RuleState state, Action action, Evidence evidence, long wallClockMs) {
    WireWriter output = new WireWriter().writeByte(EntryType.RULE_DECISION.ordinal());
    evidence.write(
        output
            .writeString(state.rule().name())
            .writeVarLong(state.revision())
            .writeVarLong(partitionId)
            .writeVarLong(action.ordinal())
            .writeVarLong(wallClockMs));
    return output.toByteArray();
  }

  static byte[] encodeDelivery(Decision command, Outcome outcome) {
    return new WireWriter()
        .writeByte(EntryType.RULE_DELIVERY.ordinal())
        .writeVarLong(command.sequence())
        .writeVarLong(outcome.ordinal())
        .toByteArray();
  }

  /**
   * Applies {@link #encodeRules}, or throws and changes nothing. A rule keeps its state unless its
   * view or mode changes. {@code departing} holds the actors that a topology change will take away.
   */
  public void replaceRules(
      long index, WireReader input, ActorGraph graph, Set<ActorAddress> departing) {
    Map<String, RuleState> replacements = new TreeMap<>();
    for (Rule rule : input.readList(Rule::read)) {
      int typeIndex = graph.getSettings().findTypeIndex(rule.view().type());
      if (graph.findHandle(typeIndex, rule.view().id()) < 0
          || !graph.getSettings().schemas().get(typeIndex).fields().contains(rule.field())) {
        throw new IllegalArgumentException(
            "rule "
                + rule.name()
                + ": the partition has no view "
                + rule.view()
                + " with the field "
                + rule.field());
      }
      checkDepartures(Map.of(rule.name(), rule.view()), departing);
      RuleState old = rules.get(rule.name());
      if (old == null
          || old.rule().armed() != rule.armed()
          || !old.rule().view().equals(rule.view())) {
        replacements.put(rule.name(), new RuleState(rule, index, Action.RESTORE, 0));
      } else {
        replacements.put(
            rule.name(),
            old.rule().equals(rule)
                ? old
                : new RuleState(rule, index, old.lastAction(), old.pendingSequence()));
      }
    }
    if (replacements.size() > MAX_RULE_COUNT) {
      throw new IllegalArgumentException(
          "a partition takes " + MAX_RULE_COUNT + " rules, got " + replacements.size());
    }
    rules.forEach((name, old) -> {
      RuleState replacement = replacements.get(name);
      if (replacement == null || replacement.pendingSequence() == 0) {
        setOutcome(old.pendingSequence(), Outcome.SUPERSEDED);
      }
    });
    rules.clear();
    rules.putAll(replacements);
  }

  /** Returns the actor of each rule, by the rule's name. */
  public Map<String, ActorAddress> listRuleActors() {
    Map<String, ActorAddress> actors = new TreeMap<>();
    rules.forEach((name, state) -> actors.put(name, state.rule().view()));
    return actors;
  }

  /** Throws {@link IllegalArgumentException} if the actor of a rule is in {@code departing}. */
  public static void checkDepartures(
      Map<String, ActorAddress> ruleActors, Set<ActorAddress> departing) {
    ruleActors.forEach((name, actor) -> {
      if (departing.contains(actor)) {
        throw new IllegalArgumentException(
            "rule "
                + name
                + " watches "
                + actor
                + ", which a topology change removes or moves to another partition; apply the rules without it, then the topology");
      }
    });
  }

  public void applyDecision(long index, WireReader input, ActorGraph graph) {
    RuleState state = rules.get(input.readString());
    if (state == null || state.revision() != input.readVarLong()) {
      return;
    }
    Rule rule = state.rule();
    String id =
        HexFormat.of().toHexDigits(graph.getSettings().clusterId())
            + "-"
            + input.readVarInt()
            + "-"
            + index;
    Action action = input.readEnum(Action.values());
    long wallClockMs = input.readVarLong();
    Evidence evidence = Evidence.read(input);
    Outcome outcome =
        evidence.status() != ViewStatus.FRESH
            ? Outcome.BLOCKED
            : rule.armed() ? Outcome.PENDING : Outcome.SHADOW;
    if (outcome != Outcome.BLOCKED) {
      setOutcome(state.pendingSequence(), Outcome.SUPERSEDED);
      rules.put(rule.name(), new RuleState(rule, index, action, rule.armed() ? index : 0));
    }
    decisions.put(
        index,
        new Decision(
            id,
            index,
            rule.name(),
            action,
            evidence,
            wallClockMs,
            graph.getTimeMs(),
            rule.expiryMs(),
            outcome));
    if (decisions.size() > MAX_DECISION_COUNT) {
      decisions.values().stream()
          .filter(decision -> decision.outcome() != Outcome.PENDING)
          .findFirst()
          .ifPresent(oldest -> decisions.remove(oldest.sequence()));
    }
  }

  public void applyDelivery(long index, WireReader input) {
    Decision command = decisions.get(input.readVarLong());
    RuleState state = command == null ? null : rules.get(command.rule());
    if (command != null && state != null && state.pendingSequence() == command.sequence()) {
      Outcome outcome = input.readEnum(Outcome.values());
      setOutcome(command.sequence(), outcome);
      rules.put(
          command.rule(),
          outcome == Outcome.EXPIRED
              ? new RuleState(state.rule(), index, Action.NONE, 0)
              : new RuleState(state.rule(), state.revision(), state.lastAction(), 0));
    }
  }

  private void setOutcome(long sequence, Outcome outcome) {
    decisions.computeIfPresent(sequence, (key, decision) -> decision.withOutcome(outcome));
  }

  Collection<RuleState> getRules() {
    return rules.values();
  }

  @Nullable Decision findDecision(long sequence) {
    return decisions.get(sequence);
  }

  /** Writes the number of rules and the newest {@code limit} decisions. */
  public WireWriter writeAudit(WireWriter output, int limit) {
    return output
        .writeVarLong(rules.size())
        .writeList(
            decisions.descendingMap().values().stream().limit(limit).toList(),
            (writer, decision) -> decision.write(writer));
  }

  public void writeSnapshot(WireWriter output) {
    output.writeList(
        rules.values(),
        (writer, state) -> {
          state.rule().write(writer);
          writer
              .writeVarLong(state.revision())
              .writeVarLong(state.lastAction().ordinal())
              .writeVarLong(state.pendingSequence());
        });
    output.writeList(decisions.values(), (writer, decision) -> decision.write(writer));
  }

  public void restoreSnapshot(WireReader input, int formatVersion) {
    rules.clear();
    decisions.clear();
    input
        .readList(reader ->
            new RuleState(
                Rule.read(reader),
                reader.readVarLong(),
                reader.readEnum(Action.values()),
                reader.readVarLong()))
        .forEach(state -> rules.put(state.rule().name(), state));
    input
        .readList(Decision::read)
        .forEach(decision -> decisions.put(decision.sequence(), decision));
  }
}
