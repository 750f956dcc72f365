package io.tieline.engine.rule.book;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.rule.book.Decision.Cause;
import io.tieline.engine.rule.book.Decision.Justification;
import io.tieline.engine.rule.book.Decision.Outcome;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated rules of a partition, what each last commanded, and the audit log.
 *
 * <p>A decision names the revision of the rule that it was made for, and is dropped if the rule has
 * changed or decided since. So one decision gets one id, whichever owners propose it. A rule whose
 * view moves is frozen here before it is exported, and runs in its new partition only from the
 * activation on, so at most one partition decides for it.
 */
public final class RuleBook {
  /** Wildcard rules do not count. */
  public static final int MAX_RULE_COUNT = 10_000;

  /** Ends the refusal of a command that can succeed once a topology change is complete. */
  public static final String MOVING_MESSAGE = "is moving to another partition";

  public final RuleTable rules = new RuleTable();
  public final Map<RuleKey, RuleArrival> arrivals = new TreeMap<>();
  public final AuditLog audit = new AuditLog();
  public final StagedEdit staged = new StagedEdit();
  public final PossibleLosses losses = new PossibleLosses(this);
  public RulePolicy policy = RulePolicy.EMPTY;

  /**
   * Whether an owner has logged that the following entries are of disk format 5. Earlier ones keep
   * their former effects, because replicas must agree wherever their snapshots end.
   */
  public boolean format5;

  /** That of the partitions of {@link #arrivals}, which is merged at their activation. */
  private RulePolicy arrivingPolicy = RulePolicy.EMPTY;

  /** The states that have changed since {@link #takeChangedKeys}; null if any may have. */
  private @Nullable List<RuleKey> changedKeys;

  /** Returns null if any state may have changed. Only an owner calls it. */
  public @Nullable List<RuleKey> takeChangedKeys() {
    List<RuleKey> keys = changedKeys;
    changedKeys = new ArrayList<>();
    return keys;
  }

  public void markAllChanged() {
    changedKeys = null;
  }

  private void markChanged(RuleState state) {
    if (changedKeys != null && changedKeys.size() < rules.size()) {
      changedKeys.add(state.getKey());
    } else {
      changedKeys = null;
    }
  }

  /** Returns whether {@link #applyCommand} applies entries of {@code type}. */
  public static boolean isCommand(EntryType type) {
    return type == EntryType.RULE_COMMAND
        || type == EntryType.RULE_EDIT_V3
        || type == EntryType.RULES_V1;
  }

  /** Returns whether {@link #applyEvent} applies entries of {@code type}. */
  public static boolean isEvent(EntryType type) {
    return switch (type) {
      case RULE_EVENT, RULE_DECISION_V1, RULE_DECISION_V3, RULE_DELIVERY_V1, RULE_DELIVERY_V3 ->
          true;
      default -> false;
    };
  }

  /** Returns whether {@link #applyHolds} applies entries of {@code type}. */
  public static boolean isHoldEntry(EntryType type) {
    return type == EntryType.RULE_HOLDS || type == EntryType.RULE_HOLDS_V3;
  }

  /**
   * Applies an operator's entry. {@link RuleEditor#applyEdit} describes the two sets.
   *
   * @throws IllegalArgumentException if the command is refused
   */
  public void applyCommand(
      EntryType type,
      long index,
      WireReader input,
      ActorGraph graph,
      Set<ActorAddress> removedActors,
      Set<ActorAddress> movingActors) {
    if (type != EntryType.RULE_COMMAND) {
      RuleEdit edit =
          new FormerRuleEntries(this, type == EntryType.RULES_V1 ? 1 : 2).readEdit(input);
      new RuleEditor(this, index, graph, false).applyEdit(edit, removedActors, movingActors);
      return;
    }
    RuleEditor editor = new RuleEditor(this, index, graph, true);
    switch (input.readEnum(RuleEntries.Command.values())) {
      case EDIT -> editor.applyEdit(RuleEdit.read(input), removedActors, movingActors);
      case DECISION -> applyOperatorDecision(index, DecisionProposal.read(input), graph);
      case POLICY -> editor.applyPolicy(RulePolicy.read(input), removedActors, movingActors);
      case MERGE_POLICY -> {
        RulePolicy added = RulePolicy.read(input);
        // A file that the partition has not staged was applied in a history that it has lost.
        losses.startFormat5(graph, added.revision > policy.revision);
        editor.applyPolicy(added, removedActors, movingActors);
      }
      case STAGE_EDIT -> {
        losses.startFormat5(graph, false);
        editor.stageEdit(RuleEdit.read(input), removedActors, movingActors);
      }
      case SUSPENSION -> losses.suspendRules(input.readLong());
      case CONFIRMATION -> losses.applyConfirmation(index, input.readBoolean(), graph);
      case ACTION_EVENT -> OperatorAction.read(input).logEvent(graph);
      case ACTION ->
          OperatorAction.read(input)
              .applyCommand(
                  input,
                  policy,
                  graph,
                  () -> applyCommand(type, index, input, graph, removedActors, movingActors));
      case RESTORE_VIEWS ->
          requestRestores(
              index,
              input.readString(),
              new RestoreRequest(Justification.read(input), List.of()),
              _ -> true);
      case REQUEST_RESTORES -> {
        String name = input.readString();
        RestoreRequest request = RestoreRequest.read(input);
        long clusterId = input.readLong();
        // A request that is refused now must not be sent when the refusal ends.
        requestRestores(
            index,
            name,
            request,
            state -> !state.isSuspended(clusterId) && !state.isRequestBlocked(request, policy));
      }
    }
  }

  private void requestRestores(
      long index, String name, RestoreRequest request, Predicate<RuleState> isPermitted) {
    markAllChanged();
    boolean moving = false;
    for (RuleState state : getRules()) {
      // An inhibit may have stopped the attempts of a pending restore.
      boolean mayBeStopped = format5 && state.pendingSequence != 0 && isInhibited(state);
      if (state.rule.name().equals(name)
          && (state.lastAction != Action.RESTORE || state.mayLackCommands || mayBeStopped)
          && state.requestedRestore == null
          && isPermitted.test(state)) {
        moving |= state.moving;
        if (!state.moving) {
          state.requestedRestore = request;
          state.startRevision(index);
        }
      }
    }
    if (moving) {
      throw new IllegalArgumentException("rule " + name + ": a view " + MOVING_MESSAGE);
    }
  }

  private void applyOperatorDecision(long index, DecisionProposal proposal, ActorGraph graph) {
    if (proposal.justification().cause() != Cause.OPERATOR
        || proposal.action() == Action.NONE
        || (proposal.outcome() != Outcome.PENDING && proposal.outcome() != Outcome.RECORDED)) {
      throw new IllegalArgumentException(
          "an operator cannot decide " + proposal.action() + " with outcome " + proposal.outcome());
    }
    // A retry whose first attempt was applied finds its own decision.
    if (!applyDecision(index, proposal, null, graph) && !audit.hasDecision(proposal)) {
      throw new IllegalArgumentException(
          "rule "
              + proposal.rule()
              + " has changed, decided or started to move meanwhile; check its state and repeat the command");
    }
    RuleEditor.handOverView(this, index, rules.get(proposal.getKey()), graph);
  }

  /** Applies an entry that an owner proposed. {@code version} is that of the entry. */
  public void applyEvent(
      EntryType type, long index, long version, WireReader input, ActorGraph graph) {
    switch (type) {
      case RULE_DECISION_V1 ->
          new FormerRuleEntries(this, 1).applyDecision(index, version, input, graph);
      case RULE_DECISION_V3 ->
          new FormerRuleEntries(this, 2).applyDecision(index, version, input, graph);
      case RULE_DELIVERY_V1 -> new FormerRuleEntries(this, 1).applyDelivery(index, input);
      case RULE_DELIVERY_V3 -> new FormerRuleEntries(this, 2).applyDelivery(index, input);
      default -> applyCurrentEvent(index, input, graph);
    }
  }

  private void applyCurrentEvent(long index, WireReader input, ActorGraph graph) {
    switch (input.readEnum(RuleEntries.Event.values())) {
      case DECISION ->
          applyOwnerDecision(
              index, DecisionProposal.read(input), ShedBaseline.readOptional(input), graph);
      case DELIVERY -> {
        RuleState state = rules.get(RuleKey.read(input));
        if (state != null) {
          applyDelivery(
              index, state, input.readVarLong(), input.readEnum(Delivery.values()), graph);
        }
      }
      case UPGRADE -> losses.startFormat5(graph, false);
      case AWAITING_RESTORE -> {
        RuleState state = readUnchangedState(input);
        if (state != null) {
          state.awaitingSinceMs = input.readSignedVarLong();
        }
      }
      case REDUCTIONS -> {
        RuleState state = readUnchangedState(input);
        if (state != null && state.baseline != null) {
          state.baseline = state.baseline.withFormerReductions(ShedBaseline.readFormat4(input));
        }
      }
      case SETTLEMENTS -> {
        RuleState state = readUnchangedState(input);
        if (state != null && state.baseline != null) {
          state.baseline = state.baseline.withSettlements(ShedBaseline.read(input));
        }
      }
    }
  }

  /** An owner decides with the cause {@link Cause#OPERATOR} only for a stored request. */
  private void applyOwnerDecision(
      long index, DecisionProposal proposal, @Nullable ShedBaseline baseline, ActorGraph graph) {
    RuleState state = rules.get(proposal.getKey());
    RestoreRequest request = state == null ? null : state.requestedRestore;
    if (applyDecision(index, proposal, baseline, graph)
        && format5
        && state != null
        && state.pendingSequence != 0
        && proposal.justification().cause() == Cause.OPERATOR) {
      state.pendingRequest = request;
    }
  }

  private void applyDelivery(
      long index, RuleState state, long sequence, Delivery delivery, ActorGraph graph) {
    if (endDelivery(index, state, sequence, delivery)) {
      if (state.lastAction != Action.RESTORE && state.unconfirmedAction != Action.RESTORE) {
        state.shedTimeMs = graph.getTimeMs();
      }
      RuleEditor.handOverView(this, index, state, graph);
      return;
    }
    if (!format5 || state.moving) {
      return;
    }
    if (sequence == state.supersededRestoreSequence) {
      markChanged(state);
      state.supersededRestoreSequence = 0;
      state.shedByOperator &= !delivery.mayBeExecuted();
    }
    if (delivery == Delivery.CONFIRMED
        && audit.confirmSupersededRestore(state.getKey(), sequence)) {
      // The restore has ended all earlier sheds, so only the rule's own one stands.
      markChanged(state);
      state.baselineLost &= state.baseline == null;
    }
  }

  /** Reads a key and a revision. Returns null if that rule has another revision or is moving. */
  private @Nullable RuleState readUnchangedState(WireReader input) {
    RuleState state = rules.get(RuleKey.read(input));
    long revision = input.readVarLong();
    return state != null && state.revision == revision && !state.moving ? state : null;
  }

  static IllegalArgumentException createMovingException(Rule rule) {
    return new IllegalArgumentException(
        "rule " + rule.name() + ": " + rule.view() + " " + MOVING_MESSAGE);
  }

  /** Returns an edit that only gives {@code clusterId} to the rules that have no cluster id. */
  public static byte[] encodeClusterAssignment(long clusterId) {
    return new RuleEdit(List.of(), List.of(), clusterId, RulePolicy.EMPTY).encodeEntry();
  }

  /** Returns the actors that rules keep from being removed, each by a description of its rule. */
  public Map<String, ActorAddress> listRuleActors() {
    Map<String, ActorAddress> actors = new TreeMap<>();
    getRules()
        .forEach(state -> {
          RuleKey key = state.getKey();
          if (state.removed || (state.wildcard && state.isUnrestored())) {
            actors.put(
                "%s (%s%s awaits 'tieline rules restore')"
                    .formatted(key.name(), state.removed ? "removed, but " : "", key.view()),
                key.view());
          } else if (!state.wildcard) {
            actors.put(key.name(), key.view());
          }
        });
    policy.wildcards.stream()
        .filter(rule -> rule.below() != null)
        .forEach(rule -> actors.put(rule.name() + " (below)", rule.below()));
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

  public boolean isInhibited(RuleState state) {
    return state.isInhibited(policy);
  }

  /** Returns false if the decision is dropped. */
  private boolean applyDecision(
      long index, DecisionProposal proposal, @Nullable ShedBaseline baseline, ActorGraph graph) {
    RuleState state = rules.get(proposal.getKey());
    boolean byOperator = proposal.justification().cause() == Cause.OPERATOR;
    if (state == null
        || state.revision != proposal.revision()
        || state.moving
        || (!byOperator && isInhibited(state))) {
      return false;
    }
    if (proposal.outcome() != Outcome.BLOCKED && proposal.action() == Action.SHED) {
      state.shedTimeMs = graph.getTimeMs();
      // A shed of formats 1 to 3 has no baseline.
      state.baselineLost |=
          byOperator || (format5 && state.lastAction == Action.SHED && state.baseline == null);
      if (format5 && state.isRequestEndedByShed()) {
        state.requestedRestore = null;
      }
      if (format5 && !byOperator && state.shedByOperator) {
        state.replaceManualShed();
      }
    }
    if (byOperator) {
      state.supersededRestoreSequence = 0;
      // The receiver may yet reject a restore, so its decision does not end a manual shed.
      state.shedByOperator = proposal.action() == Action.SHED || (format5 && state.shedByOperator);
      state.requestedRestore = null;
    } else {
      audit.removeRepetition(proposal);
    }
    if (baseline != null) {
      ShedBaseline former = state.baseline;
      state.baseline =
          former == null
              ? baseline
              : (format5 ? former : former.withoutSettlements()).mergeWith(baseline);
      state.awaitingSinceMs = RuleState.NOT_AWAITING;
    }
    recordDecision(
        index,
        state,
        proposal,
        proposal.getClockSequence() + DecisionProposal.SEQUENCE_OFFSET,
        graph);
    if (proposal.outcome() != Outcome.BLOCKED) {
      RuleEvents.logDecision(
          graph, proposal, audit.getLastSequence(), state.getCommandRule().armed());
    }
    return true;
  }

  void recordDecision(
      long index, RuleState state, DecisionProposal proposal, long minSequence, ActorGraph graph) {
    long sequence = Math.max(minSequence, audit.getLastSequence() + 1);
    String id =
        proposal.formatIdPrefix(graph.getSettings().clusterId(), sequence)
            + proposal.formatIdSuffix();
    addDecision(index, state, proposal, id, sequence, graph);
  }

  void addDecision(
      long index,
      RuleState state,
      DecisionProposal proposal,
      String id,
      long sequence,
      ActorGraph graph) {
    Rule rule = state.getCommandRule();
    Outcome outcome =
        proposal.outcome() == Outcome.PENDING && !rule.armed()
            ? Outcome.SHADOW
            : proposal.outcome();
    if (outcome != Outcome.BLOCKED) {
      markChanged(state);
      audit.endDelivery(state, Outcome.SUPERSEDED, Delivery.NOT_CONFIRMED);
      state.startRevision(index);
      state.lastAction = proposal.action();
      state.mayLackCommands = false;
      state.shedUnknown = false;
      state.unconfirmedAction = Action.NONE;
      state.delivery = Delivery.NONE;
      state.historyId = graph.getHistory().getId();
      state.lastActionUnixMs = proposal.wallClockMs();
      state.pendingSequence = outcome == Outcome.PENDING ? sequence : 0;
      completeRestore(state);
    }
    audit.addDecision(
        new Decision(
            id,
            sequence,
            proposal.rule(),
            proposal.action(),
            proposal.evidence(),
            proposal.justification(),
            proposal.wallClockMs(),
            graph.getTimeMs(),
            rule.expiryMs(),
            outcome,
            outcome.inferDelivery()));
    audit.removeOldestDecision(rules.size());
  }

  /** Ends the retries of the command with {@code sequence}. Returns false if it is not pending. */
  boolean endDelivery(long index, RuleState state, long sequence, Delivery delivery) {
    Decision command = audit.findPendingCommand(state);
    if (command == null || command.sequence() != sequence) {
      return false;
    }
    markChanged(state);
    state.delivery = delivery;
    if (delivery == Delivery.CONFIRMED) {
      audit.endDelivery(state, Outcome.ACKNOWLEDGED, delivery);
      completeRestore(state);
    } else {
      audit.endDelivery(state, Outcome.EXPIRED, delivery);
      state.forgetAction(index, command.getExpiresUnixMs());
      state.unconfirmedAction = command.action();
    }
    return true;
  }

  /** Discards what {@code state} keeps of its shed, if its last decision is a final restore. */
  void completeRestore(RuleState state) {
    if (state.lastAction == Action.RESTORE && state.pendingSequence == 0) {
      state.forgetShed();
      state.formerRule = null;
      state.shedByOperator &= !format5;
      state.retainFormerNames(state.formerNames, policy);
      // The rules of an export must keep their positions.
      if (state.removed && !state.moving) {
        rules.remove(state.getKey());
      }
    }
  }

  /** Keeps a step of the owner time by {@code shiftMs} that did not pass from ending any wait. */
  public void shiftTimers(long shiftMs) {
    if (shiftMs != 0 && format5) {
      Stream.concat(getRules().stream(), listArrivingRules().stream())
          .forEach(state -> state.shiftTimers(shiftMs));
    }
  }

  /** Applies an entry that replaces holds. */
  public void applyHolds(EntryType type, WireReader input) {
    boolean incremental = type == EntryType.RULE_HOLDS;
    if (!incremental) {
      getRules().forEach(state -> state.hold = null);
    }
    long timeMs = input.readVarLong();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      RuleState state =
          incremental
              ? rules.get(RuleKey.read(input))
              : new FormerRuleEntries(this, 2).findState(input.readString());
      long revision = input.readVarLong();
      LoggedHold hold = null;
      if (!incremental) {
        hold = LoggedHold.read(input, timeMs);
      } else if (input.readBoolean()) {
        hold = new LoggedHold(input.readBytes(), timeMs);
      }
      if (state != null && state.revision == revision) {
        state.hold = hold;
      }
    }
  }

  /** Stops the rules of {@code actors} from deciding and changing, so that they can be exported. */
  public void freezeRules(Set<ActorAddress> actors) {
    getRules().forEach(state -> state.moving = actors.contains(state.rule.view()));
  }

  /**
   * Returns the encoded state of each frozen rule of {@code actors}, in a stable order, and then
   * the policy. That starts with {@link PossibleLosses#mayLackInhibits} and an empty string, where
   * a state has a sequence and its rule's name.
   */
  public List<byte[]> exportRules(Set<ActorAddress> actors, ActorGraph graph) {
    List<byte[]> exports = new ArrayList<>();
    for (RuleState state : getRules()) {
      if (actors.contains(state.rule.view())) {
        WireWriter output = new WireWriter().writeVarLong(audit.getLastSequence());
        Decision command = audit.findPendingCommand(state);
        new RuleArrival(
                state,
                command == null ? null : command.withOwnerTime(command.getValidityStartMs(graph)))
            .write(output, graph.getTimeMs());
        exports.add(output.toByteArray());
      }
    }
    if (!exports.isEmpty() && !policy.isEmpty()) {
      WireWriter header = new WireWriter().writeVarLong(losses.mayLackInhibits(graph) ? 1 : 0);
      exports.add(policy.write(header.writeString("")).toByteArray());
    }
    return exports;
  }

  /** Stages concatenated results of {@link #exportRules}, or throws and changes nothing. */
  public void importRules(WireReader input, Predicate<ActorAddress> isArriving, long timeMs) {
    List<RuleArrival> imports = new ArrayList<>();
    long lastSequence = 0;
    RulePolicy mergedPolicy = arrivingPolicy;
    boolean mayLackInhibits = losses.arrivalsMayLackInhibits;
    while (input.hasRemaining()) {
      long header = input.readVarLong();
      if (input.createDuplicate().readString().isEmpty()) {
        input.readString();
        mayLackInhibits |= header != 0;
        mergedPolicy = mergedPolicy.mergeWith(RulePolicy.read(input));
        continue;
      }
      lastSequence = Math.max(lastSequence, header);
      imports.add(RuleArrival.read(input, timeMs));
      ActorAddress view = imports.getLast().state().rule.view();
      if (!isArriving.test(view)) {
        throw new IllegalArgumentException("the edit does not import " + view);
      }
    }
    arrivingPolicy = mergedPolicy;
    losses.arrivalsMayLackInhibits = mayLackInhibits;
    audit.raiseLastSequence(lastSequence);
    imports.forEach(arrival -> arrivals.putIfAbsent(arrival.state().getKey(), arrival));
  }

  /**
   * Drops the exported rules, starts the imported ones whose view {@code graph} has, and adapts the
   * rules to its views, at the activation of an edit.
   */
  public void completeMoves(long index, ActorGraph graph, Set<ActorAddress> deletedActors) {
    arrivals
        .keySet()
        .removeIf(key ->
            graph.findHandle(graph.getSettings().findTypeIndex(key.view().type()), key.view().id())
                < 0);
    for (RuleState state : List.copyOf(getRules())) {
      // A wildcard rule can shed between the check of its view's removal and the freeze.
      state.moving &=
          !(state.wildcard && state.isUnrestored() && deletedActors.contains(state.rule.view()));
      if (state.moving) {
        audit.removePendingCommand(state);
        rules.remove(state.getKey());
      }
    }
    Set<String> activeNames = arrivals.isEmpty() ? Set.of() : Set.copyOf(listActiveNames());
    arrivals.forEach((key, arrival) -> {
      RuleState state = arrival.state();
      state.moving = false;
      state.revision = index;
      // A rule of this name is here only if an edit has given it another view since the export.
      state.removed |= !state.wildcard && activeNames.contains(key.name());
      Decision command = arrival.findPendingCommand();
      if ((!state.removed || state.isUnrestored()) && rules.get(key) == null) {
        rules.add(state);
        if (command != null) {
          audit.addDecision(command);
        }
      }
    });
    arrivals.clear();
    new RuleEditor(this, index, graph, true).adaptRules(arrivingPolicy, Set.of(), Set.of());
    arrivingPolicy = RulePolicy.EMPTY;
    losses.completeMoves(graph);
  }

  public Collection<RuleState> getRules() {
    return rules.listStatesAfter(null);
  }

  /** Returns the names of the rules that are not removed and no wildcards. */
  List<String> listActiveNames() {
    return getRules().stream()
        .filter(state -> !state.removed && !state.wildcard)
        .map(state -> state.rule.name())
        .toList();
  }

  /** Returns the views whose rules are frozen for an export. */
  public List<ActorAddress> listMovingViews() {
    return getRules().stream()
        .filter(state -> state.moving)
        .map(state -> state.rule.view())
        .toList();
  }

  public List<RuleState> listArrivingRules() {
    return arrivals.values().stream().map(RuleArrival::state).toList();
  }

  long countUnrestoredRules() {
    return Stream.concat(getRules().stream(), listArrivingRules().stream())
        .filter(RuleState::isUnrestored)
        .count();
  }

  public @Nullable Decision findPendingCommand(RuleState state) {
    return audit.findPendingCommand(state);
  }

  /** Answers {@code RuleAdministration.AUDIT_METHOD}. */
  public WireWriter writeAudit(WireWriter output, WireReader request) {
    return output
        .writeVarLong(listActiveNames().size())
        .writeVarLong(policy.wildcards.size())
        .writeList(
            audit.listDecisions(DecisionFilter.read(request)),
            (writer, decision) -> decision.write(writer));
  }

  /** Stores each distinct CA file once. */
  public void writeSnapshot(WireWriter output) {
    List<String> webhookCas =
        getRules().stream().map(state -> state.rule.webhookCa()).distinct().toList();
    arrivingPolicy.write(policy.write(output)).writeList(webhookCas, WireWriter::writeString);
    output.writeList(
        getRules(),
        (writer, state) -> {
          state.write(writer, 0, state.rule.withWebhookCa(""));
          writer.writeVarLong(webhookCas.indexOf(state.rule.webhookCa()));
        });
    audit.writeSnapshot(output);
    output.writeList(arrivals.values(), (writer, arrival) -> arrival.write(writer, 0));
    losses.writeSnapshot(output.writeBoolean(format5));
    staged.writeSnapshot(output);
  }

  public void restoreSnapshot(WireReader input, int formatVersion) {
    rules.clear();
    arrivals.clear();
    markAllChanged();
    policy = formatVersion < 4 ? RulePolicy.EMPTY : RulePolicy.read(input);
    arrivingPolicy = formatVersion < 4 ? RulePolicy.EMPTY : RulePolicy.read(input);
    List<String> webhookCas =
        formatVersion < 4 ? List.of() : input.readList(WireReader::readString);
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      RuleState state = RuleState.read(input, formatVersion, 0);
      if (formatVersion >= 4) {
        state.rule = state.rule.withWebhookCa(webhookCas.get(input.readIndex(webhookCas.size())));
      }
      rules.add(state);
    }
    audit.restoreSnapshot(input, formatVersion);
    if (formatVersion == 2) {
      new FormerRuleEntries(this, formatVersion).restoreExpiredActions();
    }
    if (formatVersion > 1) {
      input
          .readList(reader -> RuleArrival.read(reader, 0))
          .forEach(arrival -> arrivals.put(arrival.state().getKey(), arrival));
    }
    format5 = formatVersion >= 5 && input.readBoolean();
    losses.restoreSnapshot(input, formatVersion);
    staged.restoreSnapshot(input, formatVersion);
  }
}
