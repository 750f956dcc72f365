package io.tieline.engine.partition.owner;

import io.tieline.engine.partition.state.Combiner;
import io.tieline.protocol.link.RowTable;

/** A slot of {@link OwnedRowTable} that serves a partial aggregate. */
final class OwnedPartial {
  final int number;
  final Combiner combiner;

  /** Whether a member's proof group may have changed. */
  boolean regrouped;

  private final ProofGroups groups;
  private ProofGroups.Group group;
  private boolean failureLogged;

  OwnedPartial(int number, Combiner combiner, ProofGroups groups) {
    this.number = number;
    this.combiner = combiner;
    this.groups = groups;
    group = groups.acquireUnionGroup(combiner.streamMembers());
  }

  /** Updates the row. It is withheld with any member, and while the parent's type throws. */
  RowTable.State updateState(WithheldViews withheldViews, OwnerLog log) {
    Throwable failure = combiner.updateRow();
    if (failure != null && !failureLogged) {
      failureLogged = true;
      log.logWarning(
          "a view in another partition is stale, because its type cannot add an input: " + failure);
    }
    boolean withheld =
        !withheldViews.isEmpty() && combiner.streamMembers().anyMatch(withheldViews::containsView);
    return failure != null || withheld ? RowTable.State.PENDING : RowTable.State.PRESENT;
  }

  int getProofGroup() {
    if (regrouped) {
      regrouped = false;
      ProofGroups.Group oldGroup = group;
      group = groups.acquireUnionGroup(combiner.streamMembers());
      groups.releaseGroup(oldGroup);
    }
    return group.getNumber();
  }

  void close() {
    groups.releaseGroup(group);
  }
}
