package io.tieline.engine.partition.state;

import io.tieline.engine.partition.change.EditRecovery;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.rule.RuleBook;
import io.tieline.runtime.wire.WireReader;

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
    rules.completeMoves(index, view -> graph.findHandle(view) >= 0);
    if (recovery != null && !recovery.rules().isEmpty()) {
      rules.forgetActions(index, graph.getHistory().getId(), graph.getWallClockMs());
    }
  }
}
