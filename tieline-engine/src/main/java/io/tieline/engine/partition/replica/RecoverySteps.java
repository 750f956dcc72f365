package io.tieline.engine.partition.replica;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.EditRecovery;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.SourceEditor;
import io.tieline.engine.partition.state.StagedImports;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.runtime.wire.WireReader;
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

  static void importArchivedRules(ActorGraph graph, PartitionEdit edit, RuleBook rules) {
    EditRecovery recovery = edit.recovery();
    if (recovery != null) {
      for (byte[] bytes : recovery.rules()) {
        rules.importRules(new WireReader(bytes), view -> true, graph.getTimeMs());
      }
    }
  }

  /** An archived rule may have sent commands since its export, so its last action is unknown. */
  static void completeRuleMoves(ActorGraph graph, PartitionEdit edit, RuleBook rules, long index) {
    EditRecovery recovery = edit.recovery();
    rules.completeMoves(index, graph, recovery == null ? edit.listDeletedActors() : Set.of());
    if (recovery != null && !recovery.rules().isEmpty()) {
      rules.forgetActions(index, graph, graph.getWallClockMs());
    }
  }
}
