package io.tieline.engine.partition.replica;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.EditRecovery;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.SourceEditor;
import io.tieline.engine.partition.state.StagedImports;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.runtime.wire.WireReader;
import java.util.HashSet;
import java.util.Set;

/** The steps of a change that depend on its edit's {@link EditRecovery}. */
final class RecoverySteps {
  private RecoverySteps() {}

  /** Throws unless {@code graph} can import the archived states and rules. */
  static void validateArchives(ActorGraph graph, PartitionEdit edit) {
    EditRecovery recovery = edit.recovery();
    if (recovery != null) {
      StagedImports.readArchivedStates(recovery, graph);
      importArchivedRules(graph, edit, new RuleBook());
    }
  }

  static void freezeAndHoldSources(ActorGraph graph, PartitionEdit edit) {
    EditRecovery recovery = edit.recovery();
    if (recovery != null) {
      SourceEditor.freezeSources(graph, SourceEditor.listObsoleteActors(graph, edit), true);
      SourceEditor.holdSources(graph, recovery.heldSources());
    }
  }

  /** Records a loss if {@code edit} discards a source that has accepted events until now. */
  static void reportDiscardedEvents(ActorGraph graph, PartitionEdit edit) {
    if (edit.recovery() != null
        && SourceEditor.listObsoleteActors(graph, edit).stream()
            .anyMatch(actor ->
                graph.getViews().findOwnedView(actor) < 0
                    && !graph.getSources().isFrozen(graph.findHandle(actor)))) {
      graph.getHistory().recordLoss(graph.getWallClockMs());
    }
  }

  /** Records a loss if {@code edit} adds an actor whose state is neither archived nor imported. */
  static void reportMissingStates(
      ActorGraph graph, PartitionEdit edit, Set<ActorAddress> importedActors) {
    EditRecovery recovery = edit.recovery();
    if (recovery != null && !importedActors.containsAll(recovery.unarchivedActors())) {
      graph.getHistory().recordLoss(graph.getWallClockMs());
    }
  }

  /**
   * Stages the archived rules, before {@code edit} is applied. The archives have the exports to
   * every partition, which are outdated for a view whose rules this one has kept.
   *
   * @return those views
   */
  static Set<ActorAddress> importArchivedRules(
      ActorGraph graph, PartitionEdit edit, RuleBook rules) {
    EditRecovery recovery = edit.recovery();
    if (recovery == null || recovery.rules().isEmpty()) {
      return Set.of();
    }
    // The first export of a rule wins.
    for (byte[] bytes : rules.format5 ? recovery.rules().reversed() : recovery.rules()) {
      rules.importRules(new WireReader(bytes), view -> true, graph.getTimeMs());
    }
    if (!rules.format5) {
      return Set.of();
    }
    Set<ActorAddress> currentViews = new HashSet<>();
    rules.getRules().forEach(state -> currentViews.add(state.getKey().view()));
    rules.arrivals.keySet().forEach(key -> currentViews.add(key.view()));
    currentViews.removeIf(view -> graph.findHandle(view) < 0);
    recovery.replacedActors().forEach(currentViews::remove);
    rules.listMovingViews().forEach(currentViews::remove);
    rules.arrivals.keySet().removeIf(key -> currentViews.contains(key.view()));
    return currentViews;
  }

  /**
   * The rules of a view outside {@code currentViews} may have sent commands since their export, so
   * their last action is unknown.
   */
  static void completeRuleMoves(
      ActorGraph graph,
      PartitionEdit edit,
      RuleBook rules,
      Set<ActorAddress> currentViews,
      long index) {
    EditRecovery recovery = edit.recovery();
    rules.completeMoves(index, graph, recovery == null ? edit.listDeletedActors() : Set.of());
    if (recovery != null && !recovery.rules().isEmpty()) {
      rules.losses.forgetActions(index, graph, graph.getWallClockMs(), currentViews);
    }
  }
}
