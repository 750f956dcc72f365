package io.tieline.engine.rule;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.rule.Decision.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Applies one {@link RuleEdit} to a {@link RuleBook}. No edit ends an unrestored shed:
 *
 * <ul>
 *   <li>a rule that is changed, disarmed or armed again keeps it;
 *   <li>a rule that is removed, or given another view, stays as a {@linkplain RuleState#removed
 *       removed} state;
 *   <li>a new rule continues such a state if it has its name and view, or is its only renaming.
 * </ul>
 *
 * @param keepsSheds false for the entries of formats 1 to 3, which discard the state instead
 */
record RuleEditor(RuleBook book, long index, ActorGraph graph, boolean keepsSheds) {
  /**
   * Applies {@code edit}.
   *
   * @param removedActors the actors that a topology change will take away without their rules
   * @param movingActors the actors whose state another partition may have imported
   * @throws IllegalArgumentException if the edit is invalid, and then nothing changes; or if it
   *     would change the rules of {@code movingActors}, and then all its other parts are applied,
   *     so that a stalled move does not keep other rules armed
   */
  void applyEdit(RuleEdit edit, Set<ActorAddress> removedActors, Set<ActorAddress> movingActors) {
    validateEdit(edit, removedActors);
    long unrestoredCount = book.countUnrestoredRules();
    List<Rule> addedRules =
        edit.rules().stream().filter(rule -> !book.rules.containsKey(rule.getKey())).toList();
    List<Rule> deferredRules = removeRules(edit);
    for (Rule rule : edit.rules()) {
      RuleState state = book.rules.get(rule.getKey());
      long clusterId =
          edit.clusterId() == RuleState.NO_CLUSTER && state != null
              ? state.clusterId
              : edit.clusterId();
      if (state != null
          && !state.removed
          && state.rule.equals(rule)
          && state.clusterId == clusterId) {
        continue;
      }
      if ((state != null && state.moving)
          || movingActors.contains(rule.view())
          || deferredRules.stream().anyMatch(other -> other.name().equals(rule.name()))) {
        deferredRules.add(rule);
      } else {
        putRule(rule, state == null ? takeRenamedState(rule, addedRules) : state, clusterId);
      }
    }
    if (keepsSheds && book.countUnrestoredRules() != unrestoredCount) {
      throw new IllegalStateException(
          "the edit at index %d changed the number of unrestored rules from %d to %d"
              .formatted(index, unrestoredCount, book.countUnrestoredRules()));
    }
    if (!deferredRules.isEmpty()) {
      throw RuleBook.createMovingException(deferredRules.getFirst());
    }
  }

  private void validateEdit(RuleEdit edit, Set<ActorAddress> removedActors) {
    Set<String> names = new HashSet<>(book.listActiveNames());
    int formerCount = names.size();
    edit.removedNames().forEach(names::remove);
    for (Rule rule : edit.rules()) {
      int typeIndex = graph.getSettings().findTypeIndex(rule.view().type());
      if (graph.findHandle(typeIndex, rule.view().id()) < 0) {
        // The sender has just located the view in this partition.
        throw RuleBook.createMovingException(rule);
      }
      if (!graph.getSettings().schemas().get(typeIndex).fields().contains(rule.field())) {
        throw new IllegalArgumentException(
            "rule " + rule.name() + ": " + rule.view() + " has no field " + rule.field());
      }
      RuleBook.checkRemovals(Map.of(rule.name(), rule.view()), removedActors);
      names.add(rule.name());
    }
    // Arrivals can take a partition past the limit, and its rules must stay editable.
    if (names.size() > Math.max(RuleBook.MAX_RULE_COUNT, formerCount)) {
      throw new IllegalArgumentException(
          "a partition takes " + RuleBook.MAX_RULE_COUNT + " rules, got " + names.size());
    }
  }

  /** Removes the rules that {@code edit} names or gives another view. Returns the moving ones. */
  private List<Rule> removeRules(RuleEdit edit) {
    Set<RuleKey> listedKeys = edit.rules().stream().map(Rule::getKey).collect(Collectors.toSet());
    Set<String> names = new HashSet<>(edit.removedNames());
    book.arrivals
        .values()
        .removeIf(arrival ->
            names.contains(arrival.state().rule.name())
                && !retainState(arrival.state(), arrival.findPendingCommand()));
    listedKeys.forEach(key -> names.add(key.name()));
    List<Rule> deferredRules = new ArrayList<>();
    for (RuleState state : List.copyOf(book.rules.values())) {
      if (state.clusterId == RuleState.NO_CLUSTER) {
        state.clusterId = edit.clusterId();
      }
      if (state.removed
          || !names.contains(state.rule.name())
          || listedKeys.contains(state.getKey())) {
        continue;
      }
      if (state.moving) {
        deferredRules.add(state.rule);
      } else if (!retainState(state, book.findPendingCommand(state))) {
        book.rules.remove(state.getKey());
      }
    }
    return deferredRules;
  }

  /** Marks {@code state} as removed, and returns whether it must be kept. */
  private boolean retainState(RuleState state, @Nullable Decision command) {
    supersedeCommand(state, command);
    state.startRevision(index);
    state.removed = true;
    return keepsSheds && state.isUnrestored();
  }

  private void putRule(Rule rule, @Nullable RuleState state, long clusterId) {
    if (state != null && (state.rule.armed() != rule.armed() || state.clusterId != clusterId)) {
      supersedeCommand(state, book.findPendingCommand(state));
    }
    boolean unrestored = keepsSheds && state != null && state.isUnrestored();
    if (state == null || (state.rule.armed() != rule.armed() && !unrestored)) {
      book.rules.put(rule.getKey(), new RuleState(rule, index, clusterId));
      return;
    }
    if (!state.rule.field().equals(rule.field()) || state.rule.shedsAbove() != rule.shedsAbove()) {
      state.baselineLost |= state.baseline != null;
      state.baseline = null;
    }
    state.formerRule = unrestored && !rule.armed() ? state.getCommandRule() : null;
    state.rule = rule;
    state.removed = false;
    // A webhook from a backup stays suspended until an operator applies it in this cluster.
    state.clusterId = state.formerRule == null ? clusterId : state.clusterId;
    state.startRevision(index);
    book.rules.put(rule.getKey(), state);
  }

  /**
   * Takes the removed state that {@code rule} continues under another name out of the book. Returns
   * null if there is none, or if {@code addedRules} has more such rules than there are such states.
   */
  private @Nullable RuleState takeRenamedState(Rule rule, List<Rule> addedRules) {
    List<RuleState> states =
        book.rules.values().stream()
            .filter(state -> state.removed && isRenaming(rule, state.getCommandRule()))
            .toList();
    if (states.isEmpty()
        || addedRules.stream()
                .filter(other -> isRenaming(rule, other) && !isUnrestored(other))
                .count()
            > states.size()) {
      return null;
    }
    supersedeCommand(states.getFirst(), book.findPendingCommand(states.getFirst()));
    return book.rules.remove(states.getFirst().getKey());
  }

  private boolean isUnrestored(Rule rule) {
    RuleState state = book.rules.get(rule.getKey());
    return state != null && state.isUnrestored();
  }

  /** Returns whether both rules send commands for the same conditions to the same receiver. */
  private static boolean isRenaming(Rule rule, Rule other) {
    return rule.view().equals(other.view())
        && rule.field().equals(other.field())
        && rule.threshold() == other.threshold()
        && rule.restoreThreshold() == other.restoreThreshold()
        && rule.holdMs() == other.holdMs()
        && rule.webhookUrl().equals(other.webhookUrl());
  }

  /** Ends the retries of {@code command}, which the receiver may or may not have executed. */
  private void supersedeCommand(RuleState state, @Nullable Decision command) {
    book.audit.endDelivery(state, Outcome.SUPERSEDED, Delivery.NOT_CONFIRMED);
    if (keepsSheds && command != null) {
      state.forgetAction(index, graph.getWallClockMs());
      state.unconfirmedAction = command.action();
      state.delivery = Delivery.NOT_CONFIRMED;
    }
  }
}
