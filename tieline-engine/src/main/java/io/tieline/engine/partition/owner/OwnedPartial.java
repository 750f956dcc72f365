package io.tieline.engine.partition.owner;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.state.Combiner;
import io.tieline.protocol.link.RowTable;

/** A slot of {@link OwnedRowTable} that serves a partial aggregate. */
final class OwnedPartial {
  final int number;
  final ActorAddress address;
  final Combiner combiner;

  /** Whether a member's proof group may have changed. */
  boolean regrouped;

  private final ProofGroups groups;
  private ProofGroups.Group group;

  /** Why the row could last not be computed; empty if it could. */
  String problem = "";

  OwnedPartial(int number, ActorAddress address, Combiner combiner, ProofGroups groups) {
    this.address = address;
    this.number = number;
    this.combiner = combiner;
    this.groups = groups;
    group = groups.acquireUnionGroup(combiner.streamMembers());
  }

  /** Updates the row. It is withheld with any member, and while the parent's type throws. */
  RowTable.State updateState(WithheldViews withheldViews, OwnerLog log) {
    Throwable failure = combiner.updateRow();
    if (failure == null) {
      problem = "";
    } else if (problem.isEmpty()) {
      problem =
          "a view in another partition is stale, because its type cannot add an input here; correct the application and restart this partition's nodes: "
              + failure.toString().replaceAll("\\p{Cntrl}", " ");
      log.logWarning(problem);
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
