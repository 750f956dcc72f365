package io.tieline.engine.topology.reconciliation;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.PartitionTopology;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.change.ViewEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
    for (ViewEntry linked : edit.inPlace() ? relinkViews(topology.views(), edit) : edit.views()) {
      ViewEntry old = oldViews.get(linked.address());
      ViewEntry edited = editedViews.get(linked.address());
      List<ActorAddress> sources = new ArrayList<>(old == null ? List.of() : old.listSources());
      sources.removeIf(relinkedActors::contains);
      sources.addAll(edited == null ? List.of() : edited.listSources());
      ViewEntry view = edited == null ? linked : edited;
      views.add(
          new ViewEntry(
                  linked.address(),
                  view.remotePartitionId(),
                  view.topologyVersion(),
                  view.parameters(),
                  linked.inputs(),
                  "",
                  List.of())
              .withSources(view.isRemote() ? List.of() : sources));
    }
    return topology.withViews(
        views,
        edit.inPlace()
            ? edit.linkChanges().updateSiteLinks(topology.siteLinks())
            : edit.siteLinks());
  }

  /** Returns the entries and links after an edit in place, with each input before its parents. */
  private static List<ViewEntry> relinkViews(List<ViewEntry> oldViews, PartitionEdit edit) {
    if (edit.keepsLinks()) {
      return oldViews;
    }
    Map<ActorAddress, ViewEntry> entries = new LinkedHashMap<>();
    Stream.concat(oldViews.stream(), edit.views().stream())
        .forEach(view -> entries.put(view.address(), view));
    edit.linkChanges().droppedViews().forEach(entries::remove);
    Map<ActorAddress, List<SiteLink>> linksByParent =
        edit.linkChanges().updateLinks(ViewEntry.listLinks(oldViews)).stream()
            .filter(link -> entries.containsKey(link.input()))
            .collect(Collectors.groupingBy(SiteLink::parent));
    OrderedViews ordered =
        new OrderedViews(entries, linksByParent, new HashMap<>(), new ArrayList<>());
    entries.keySet().forEach(ordered::addAfterInputs);
    return ordered.views();
  }

  private record OrderedViews(
      Map<ActorAddress, ViewEntry> entries,
      Map<ActorAddress, List<SiteLink>> linksByParent,
      Map<ActorAddress, Integer> positions,
      List<ViewEntry> views) {
    /** Returns the position of the view in {@link #views}. */
    int addAfterInputs(ActorAddress address) {
      Integer position = positions.get(address);
      if (position != null) {
        return position;
      }
      ViewEntry entry = Objects.requireNonNull(entries.get(address));
      List<SiteLink> links =
          entry.isRemote() ? List.of() : linksByParent.getOrDefault(address, List.of());
      views.add(
          entry.withInputs(links.stream().map(link -> addAfterInputs(link.input())).toList()));
      positions.put(address, views.size() - 1);
      return views.size() - 1;
    }
  }

  /**
   * Returns whether {@code first} can be replayed after {@code second}, which was planned without
   * it.
   */
  static boolean areIndependent(PartitionEdit first, PartitionEdit second) {
    Map<ActorAddress, ViewEntry> secondViews = indexViews(second.views());
    return ((first.inPlace() && first.keepsLinks()) || second.keepsLinks())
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
