package io.tieline.engine.topology.reconciliation;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.PartitionTopology;
import io.tieline.engine.partition.change.ViewEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies archived edits to the description of a partition. It accepts an edit that the partition
 * already has in part. The description needs only the sources that the edits name.
 */
public final class EditReplayer {
  private EditReplayer() {}

  static PartitionTopology applyEdit(PartitionTopology topology, PartitionEdit edit) {
    Set<ActorAddress> relinkedActors = listNamedActors(edit).collect(Collectors.toSet());
    Map<ActorAddress, ViewEntry> oldViews = indexViews(topology.views());
    Map<ActorAddress, ViewEntry> editedViews = indexViews(edit.views());
    List<ViewEntry> views = new ArrayList<>();
    for (ViewEntry linked : edit.inPlace() ? topology.views() : edit.views()) {
      ViewEntry old = oldViews.get(linked.address());
      ViewEntry edited = editedViews.get(linked.address());
      List<ActorAddress> sources = new ArrayList<>(old == null ? List.of() : old.listSources());
      sources.removeIf(relinkedActors::contains);
      sources.addAll(edited == null ? List.of() : edited.listSources());
      ViewEntry view = edited == null ? linked : edited;
      views.add(
          new ViewEntry(
                  linked.address(),
                  linked.remotePartitionId(),
                  view.topologyVersion(),
                  view.parameters(),
                  linked.inputs(),
                  "",
                  List.of())
              .withSources(linked.isRemote() ? List.of() : sources));
    }
    return topology.withViews(views, edit.inPlace() ? topology.siteLinks() : edit.siteLinks());
  }

  /**
   * Returns whether {@code first} can be replayed after {@code second}, which was planned without
   * it.
   */
  static boolean areIndependent(PartitionEdit first, PartitionEdit second) {
    Map<ActorAddress, ViewEntry> secondViews = indexViews(second.views());
    return (first.inPlace() || second.keepsLinks())
        && listNamedActors(first).noneMatch(listRequiredActors(second)::contains)
        && listNamedActors(second).noneMatch(listRequiredActors(first)::contains)
        && first.views().stream()
            .allMatch(view ->
                view.parameters()
                    .equals(secondViews.getOrDefault(view.address(), view).parameters()));
  }

  private static Set<ActorAddress> listRequiredActors(PartitionEdit edit) {
    return Stream.concat(
            listNamedActors(edit),
            edit.views().stream()
                .filter(view -> !view.sourceIds().isEmpty())
                .map(ViewEntry::address))
        .collect(Collectors.toSet());
  }

  /** Returns the actors that leave the partition, and the sources that get another view. */
  public static Stream<ActorAddress> listNamedActors(PartitionEdit edit) {
    return Stream.concat(
        edit.departures().stream().map(PartitionEdit.Move::address),
        edit.views().stream().flatMap(view -> view.listSources().stream()));
  }

  private static Map<ActorAddress, ViewEntry> indexViews(List<ViewEntry> views) {
    return views.stream().collect(Collectors.toMap(ViewEntry::address, view -> view));
  }
}
