package io.tieline.engine.rule;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.rule.Decision.Evidence;
import io.tieline.engine.rule.Decision.Outcome;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicated rules of a partition, what each last commanded, and the audit log. Entries with
 * {@code formatVersion} 1 have the outcomes that release 0.1.0 gave them.
 *
 * <p>A decision names the revision of the rule that it was made for, and is dropped if the rule has
 * changed or decided since. So one decision gets one id, whichever owners propose it. A rule whose
 * view moves is frozen here before it is exported, and runs in its new partition only from the
 * activation on, so at most one partition decides for it.
 */
public final class RuleBook {
  public static final int MAX_RULE_COUNT = 1_000;

  /** Ends the refusal of an edit that can succeed once a topology change is complete. */
  static final String MOVING_MESSAGE = "is moving to another partition";

  /** The rate at which the clock's lower bound on sequences rises, as for versions. */
  private static final long SEQUENCES_PER_SECOND = 1 << 20;

  /** Exceeds the lead over the clock of the sequences of format version 2, which were versions. */
  static final long SEQUENCE_OFFSET = 1L << 50;

  /** An imported rule that waits for the activation, with the command that it is delivering. */
  private record Arrival(RuleState state, @Nullable Decision command) {
    void write(WireWriter output, long baseMs) {
      state.write(output, baseMs);
      output.writeBoolean(command != null);
      if (command != null) {
        command.write(output);
        output.writeSignedVarLong(baseMs - command.ownerTimeMs());
      }
    }

    static Arrival read(WireReader input, long baseMs) {
      return new Arrival(
          RuleState.read(input, Rule.FORMAT_VERSION, baseMs),
          input.readBoolean()
              ? Decision.read(input).withOwnerTime(Math.max(0, baseMs - input.readSignedVarLong()))
              : null);
    }
  }

  private final TreeMap<String, RuleState> rules = new TreeMap<>();
  private final TreeMap<String, Arrival> arrivals = new TreeMap<>();
  private final AuditLog audit = new AuditLog();

  /**
   * Applies {@link RuleEntries#encodeEdit}; version 1 removes every rule that it does not list. A
   * rule keeps its state unless its view or mode changes.
   *
   * @param removedActors the actors that a topology change will take away without their rules
   * @param movingActors the actors whose state another partition may have imported
   * @throws IllegalArgumentException if the edit is invalid, and then nothing changes; or if it
   *     would change the rules of {@code movingActors}, and then all its other parts are applied,
   *     so that a stalled move does not keep other rules armed
   */
  public void editRules(
      long index,
      WireReader input,
      int formatVersion,
      ActorGraph graph,
      Set<ActorAddress> removedActors,
      Set<ActorAddress> movingActors) {
    List<Rule> listedRules = input.readList(reader -> Rule.read(reader, formatVersion));
    Set<String> removedNames =
        new HashSet<>(formatVersion > 1 ? input.readList(WireReader::readString) : rules.keySet());
    long namedClusterId = RuleState.NO_CLUSTER;
    if (formatVersion > 1 && input.hasRemaining()) {
      namedClusterId = input.readLong();
      listedRules = RuleEntries.readWebhookCas(input, listedRules);
    }
    Set<String> names = new HashSet<>(rules.keySet());
    names.removeAll(removedNames);
    for (Rule rule : listedRules) {
      validateRule(rule, graph);
      checkRemovals(Map.of(rule.name(), rule.view()), removedActors);
      names.add(rule.name());
    }
    // Arrivals can take a partition past the limit, and its rules must stay editable.
    if (names.size() > Math.max(MAX_RULE_COUNT, rules.size())) {
      throw new IllegalArgumentException(
          "a partition takes " + MAX_RULE_COUNT + " rules, got " + names.size());
    }
    List<Rule> deferredRules = new ArrayList<>();
    for (RuleState state : List.copyOf(rules.values())) {
      if (state.clusterId == RuleState.NO_CLUSTER) {
        state.clusterId = namedClusterId;
      }
      if (!names.contains(state.rule.name()) && state.moving) {
        deferredRules.add(state.rule);
      } else if (!names.contains(state.rule.name())) {
        audit.endDelivery(state, Outcome.SUPERSEDED);
        rules.remove(state.rule.name());
      }
    }
    arrivals.keySet().removeAll(removedNames);
    for (Rule rule : listedRules) {
      RuleState state = rules.get(rule.name());
      long formerClusterId = state == null ? RuleState.NO_CLUSTER : state.clusterId;
      long clusterId = namedClusterId == RuleState.NO_CLUSTER ? formerClusterId : namedClusterId;
      if (state != null && state.rule.equals(rule) && state.clusterId == clusterId) {
        continue;
      }
      if (state != null && state.moving) {
        deferredRules.add(state.rule);
      } else if (movingActors.contains(rule.view())) {
        deferredRules.add(rule);
      } else {
        putRule(index, rule, state, clusterId);
      }
    }
    if (!deferredRules.isEmpty()) {
      throw createMovingException(deferredRules.getFirst());
    }
  }

  private static void validateRule(Rule rule, ActorGraph graph) {
    int typeIndex = graph.getSettings().findTypeIndex(rule.view().type());
    if (graph.findHandle(typeIndex, rule.view().id()) < 0) {
      // The sender has just located the view in this partition.
      throw createMovingException(rule);
    }
    if (!graph.getSettings().schemas().get(typeIndex).fields().contains(rule.field())) {
      throw new IllegalArgumentException(
          "rule " + rule.name() + ": " + rule.view() + " has no field " + rule.field());
    }
  }

  private static IllegalArgumentException createMovingException(Rule rule) {
    return new IllegalArgumentException(
        "rule " + rule.name() + ": " + rule.view() + " " + MOVING_MESSAGE);
  }

  private void putRule(long index, Rule rule, @Nullable RuleState state, long clusterId) {
    if (state != null
        && state.rule.armed() == rule.armed()
        && state.rule.view().equals(rule.view())) {
      if (state.clusterId != clusterId) {
        audit.endDelivery(state, Outcome.SUPERSEDED);
        state.clusterId = clusterId;
      }
      state.rule = rule;
      state.startRevision(index);
      return;
    }
    if (state != null) {
      audit.endDelivery(state, Outcome.SUPERSEDED);
    }
    rules.put(rule.name(), new RuleState(rule, index, clusterId));
  }

  /** Returns an edit that only gives {@code clusterId} to the rules that have no cluster id. */
  public static byte[] encodeClusterAssignment(long clusterId) {
    return RuleEntries.encodeEdit(clusterId, List.of(), List.of());
  }

  /** Returns the actor of each rule, by the rule's name. */
  public Map<String, ActorAddress> listRuleActors() {
    Map<String, ActorAddress> actors = new TreeMap<>();
    rules.forEach((name, state) -> actors.put(name, state.rule.view()));
    return actors;
  }

  /** Throws {@link IllegalArgumentException} if the actor of a rule is in {@code removedActors}. */
  public static void checkRemovals(
      Map<String, ActorAddress> ruleActors, Set<ActorAddress> removedActors) {
    ruleActors.forEach((name, actor) -> {
      if (removedActors.contains(actor)) {
        throw new IllegalArgumentException(
            "rule "
                + name
                + " watches "
                + actor
                + ", which a topology change removes; apply the rules without it, then the topology");
      }
    });
  }

  /** Applies {@link RuleEntries#encodeDecision}. {@code version} is that of the entry. */
  public void applyDecision(
      long index, long version, WireReader input, int formatVersion, ActorGraph graph) {
    RuleState state = rules.get(input.readString());
    if (state == null || state.revision != input.readVarLong() || state.moving) {
      return;
    }
    Rule rule = state.rule;
    String idPrefix =
        HexFormat.of().toHexDigits(graph.getSettings().clusterId())
            + "-"
            + input.readVarInt()
            + "-";
    Action action = input.readEnum(Action.values());
    long wallClockMs = input.readVarLong();
    Evidence evidence = Evidence.read(input);
    boolean blocked = evidence.status() != ViewStatus.FRESH;
    long sequence = index;
    String id = idPrefix + index;
    if (formatVersion > 1) {
      blocked = input.readBoolean();
      long nonce = input.readLong();
      // Only the clock outlasts lost entries, and a rule's removal and addition in another
      // partition.
      long clockSequence = wallClockMs * SEQUENCES_PER_SECOND / 1_000;
      sequence =
          Math.max(
              input.hasRemaining()
                  ? clockSequence + input.readVarLong()
                  : Math.max(version, clockSequence),
              audit.getLastSequence() + 1);
      id = idPrefix + sequence + "-" + HexFormat.of().toHexDigits(nonce);
    }
    Outcome outcome = blocked ? Outcome.BLOCKED : rule.armed() ? Outcome.PENDING : Outcome.SHADOW;
    if (!blocked) {
      audit.endDelivery(state, Outcome.SUPERSEDED);
      state.startRevision(index);
      state.lastAction = action;
      state.expiredAction = Action.NONE;
      state.historyId = formatVersion > 1 ? graph.getHistory().getId() : 0;
      // A version 1 snapshot lacks the time, and replicas must agree wherever their snapshots end.
      state.lastActionUnixMs = formatVersion > 1 ? wallClockMs : 0;
      state.pendingSequence = rule.armed() ? sequence : 0;
    }
    audit.addDecision(
        new Decision(
            id,
            sequence,
            rule.name(),
            action,
            evidence,
            wallClockMs,
            graph.getTimeMs(),
            rule.expiryMs(),
            outcome));
  }

  /** Applies {@link RuleEntries#encodeDelivery}; version 1 does not name the rule. */
  public void applyDelivery(long index, WireReader input, int formatVersion) {
    long sequence = input.readVarLong();
    Outcome outcome = input.readEnum(Outcome.values());
    RuleState state =
        formatVersion > 1
            ? rules.get(input.readString())
            : rules.values().stream()
                .filter(candidate -> candidate.pendingSequence == sequence)
                .findFirst()
                .orElse(null);
    Decision command = state == null ? null : audit.findPendingCommand(state);
    if (state == null || command == null || command.sequence() != sequence) {
      return;
    }
    audit.endDelivery(state, outcome);
    if (outcome == Outcome.EXPIRED) {
      state.startRevision(index);
      state.lastAction = Action.NONE;
      state.lastActionUnixMs = formatVersion > 1 ? command.getExpiresUnixMs() : 0;
      state.expiredAction = formatVersion > 1 ? command.action() : Action.NONE;
    }
  }

  /**
   * Lets either action follow after committed entries were lost, since they may have had commands.
   * A rule that has decided in the current history, {@code historyId}, keeps its state.
   */
  public void forgetActions(long index, long historyId, long wallClockMs) {
    for (RuleState state : rules.values()) {
      if (state.historyId != historyId && state.lastAction != Action.NONE) {
        state.startRevision(index);
        state.lastAction = Action.NONE;
        state.lastActionUnixMs = wallClockMs;
      }
    }
  }

  /** Applies {@link RuleEntries#encodeHolds}. */
  public void applyHolds(WireReader input) {
    rules.values().forEach(state -> state.hold = null);
    long timeMs = input.readVarLong();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      RuleState state = rules.get(input.readString());
      long revision = input.readVarLong();
      Hold hold = Hold.read(input, timeMs);
      if (state != null && state.revision == revision) {
        state.hold = hold;
      }
    }
  }

  /** Stops the rules of {@code actors} from deciding and changing, so that they can be exported. */
  public void freezeRules(Set<ActorAddress> actors) {
    rules.values().forEach(state -> state.moving = actors.contains(state.rule.view()));
  }

  /** Returns the encoded state of each frozen rule of {@code actors}, in a stable order. */
  public List<byte[]> exportRules(Set<ActorAddress> actors, ActorGraph graph) {
    List<byte[]> exports = new ArrayList<>();
    for (RuleState state : rules.values()) {
      if (actors.contains(state.rule.view())) {
        WireWriter output = new WireWriter().writeVarLong(audit.getLastSequence());
        Decision command = audit.findPendingCommand(state);
        new Arrival(
                state,
                command == null ? null : command.withOwnerTime(command.getValidityStartMs(graph)))
            .write(output, graph.getTimeMs());
        exports.add(output.toByteArray());
      }
    }
    return exports;
  }

  /** Stages concatenated results of {@link #exportRules}, or throws and changes nothing. */
  public void importRules(WireReader input, Predicate<ActorAddress> isArriving, long timeMs) {
    List<Arrival> imports = new ArrayList<>();
    long lastSequence = 0;
    while (input.hasRemaining()) {
      lastSequence = Math.max(lastSequence, input.readVarLong());
      imports.add(Arrival.read(input, timeMs));
      ActorAddress view = imports.getLast().state().rule.view();
      if (!isArriving.test(view)) {
        throw new IllegalArgumentException("the edit does not import " + view);
      }
    }
    audit.raiseLastSequence(lastSequence);
    imports.forEach(arrival -> arrivals.putIfAbsent(arrival.state().rule.name(), arrival));
  }

  /**
   * Drops the exported rules and starts the imported ones whose view {@code isOwned}, at the
   * activation of an edit.
   */
  public void completeMoves(long index, Predicate<ActorAddress> isOwned) {
    arrivals.values().removeIf(arrival -> !isOwned.test(arrival.state().rule.view()));
    rules.values().stream().filter(state -> state.moving).forEach(audit::removePendingCommand);
    rules.values().removeIf(state -> state.moving);
    arrivals.forEach((name, arrival) -> {
      arrival.state().moving = false;
      arrival.state().revision = index;
      // A rule of this name is here only if an edit has given it another view since the export.
      if (rules.putIfAbsent(name, arrival.state()) == null && arrival.command() != null) {
        audit.addDecision(arrival.command());
      }
    });
    arrivals.clear();
  }

  Collection<RuleState> getRules() {
    return rules.values();
  }

  List<RuleState> listArrivingRules() {
    return arrivals.values().stream().map(Arrival::state).toList();
  }

  @Nullable Decision findPendingCommand(RuleState state) {
    return audit.findPendingCommand(state);
  }

  /** Returns, by rule name, the action of each last command that is pending or has expired. */
  Map<String, Action> listUndeliveredActions() {
    Map<String, Action> actions = new HashMap<>();
    rules.forEach((name, state) -> {
      Decision command = audit.findPendingCommand(state);
      Action action = command == null ? state.expiredAction : command.action();
      if (action != Action.NONE) {
        actions.put(name, action);
      }
    });
    return actions;
  }

  /** A snapshot of format version 2 has them only in the audit log. */
  private void restoreExpiredActions() {
    for (Decision decision : audit.listNewestDecisions(Integer.MAX_VALUE)) {
      RuleState state = rules.get(decision.rule());
      if (state != null
          && decision.outcome() == Outcome.EXPIRED
          && state.lastAction == Action.NONE
          && state.lastActionUnixMs == decision.getExpiresUnixMs()) {
        state.expiredAction = decision.action();
      }
    }
  }

  long getLastExpiryUnixMs() {
    return audit.listNewestDecisions(Integer.MAX_VALUE).stream()
        .filter(decision -> decision.outcome() == Decision.Outcome.EXPIRED)
        .mapToLong(Decision::getExpiresUnixMs)
        .max()
        .orElse(0);
  }

  /** Writes the number of rules and the newest {@code limit} decisions. */
  public WireWriter writeAudit(WireWriter output, int limit) {
    return output
        .writeVarLong(rules.size())
        .writeList(audit.listNewestDecisions(limit), (writer, decision) -> decision.write(writer));
  }

  public void writeSnapshot(WireWriter output) {
    output.writeList(rules.values(), (writer, state) -> state.write(writer, 0));
    audit.writeSnapshot(output);
    output.writeList(arrivals.values(), (writer, arrival) -> arrival.write(writer, 0));
  }

  public void restoreSnapshot(WireReader input, int formatVersion) {
    rules.clear();
    arrivals.clear();
    input
        .readList(reader -> RuleState.read(reader, formatVersion, 0))
        .forEach(state -> rules.put(state.rule.name(), state));
    audit.restoreSnapshot(input, formatVersion);
    if (formatVersion == 2) {
      restoreExpiredActions();
    }
    if (formatVersion > 1) {
      input
          .readList(reader -> Arrival.read(reader, 0))
          .forEach(arrival -> arrivals.put(arrival.state().rule.name(), arrival));
    }
  }
}
