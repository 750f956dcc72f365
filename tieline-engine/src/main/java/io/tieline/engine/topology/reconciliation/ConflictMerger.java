package io.tieline.engine.topology.reconciliation;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.partition.change.EditRecovery;
import io.tieline.engine.partition.change.LinkChanges;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.PartitionTopology;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.DuplicateActors;
import io.tieline.engine.topology.planning.EditBuilder;
import io.tieline.engine.topology.planning.SourceRelinker;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PinnedView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Merges lost edits that cannot be replayed, because their site has since made conflicting changes.
 *
 * <p>Every actor gets exactly one owner. One that has an owner stays there, and one that only the
 * lost edits have is restored from the archives.
 */
public final class ConflictMerger {
  private record LostView(int partitionId, ViewEntry entry) {}

  private final ClusterTopology current;
  private final Map<Integer, MissedEdits> missedEdits;
  private final List<PartitionEdit> edits;
  private final ActorHistories histories;
  private final DuplicateActors duplicates;
  private final Map<ActorAddress, Integer> partitionIds;
  private final Map<ActorAddress, ViewDefinition> targetViews = new LinkedHashMap<>();

  /** What the lost edits leave in their partitions. */
  private final Map<ActorAddress, LostView> lostViews = new LinkedHashMap<>();

  private final Map<ActorAddress, ActorAddress> viewsByLostSource = new LinkedHashMap<>();
  private final Map<ActorAddress, Integer> lostIntervalsS = new HashMap<>();
  private final Map<Integer, List<SiteLink>> lostLinksByPartition = new TreeMap<>();
  private final Map<ActorAddress, PinnedView> pinnedViews = new HashMap<>();
  private final Set<ActorAddress> deletedActors = new HashSet<>();

  /** {@code current} must list all sources. */
  public ConflictMerger(ClusterTopology current, Map<Integer, MissedEdits> missedEdits) {
    this.current = current;
    this.missedEdits = missedEdits;
    edits = MissedEdits.mergeEdits(missedEdits.values());
    histories =
        new ActorHistories(
            edits,
            MissedEdits.mergeExports(missedEdits.values(), ArchiveKey.Kind.STATES),
            (actor, id) -> false);
    Set<ActorAddress> relinkedActors = new HashSet<>();
    for (MissedEdits missed : missedEdits.values()) {
      for (PartitionEdit edit : missed.listConcurrentEdits()) {
        deletedActors.addAll(edit.listDeletedActors());
        EditReplayer.listNamedActors(edit).forEach(relinkedActors::add);
      }
    }
    duplicates =
        new DuplicateActors(
            current,
            (actor, id) -> histories.hasLeft(actor, id) && !relinkedActors.contains(actor));
    partitionIds = duplicates.remainder.locateViews();
  }

  /**
   * Throws {@link io.tieline.protocol.admin.AdminException} if a site is unreachable.
   *
   * @param allEdits the result of {@link MissedEdits#readBothHistories}
   */
  public TopologyPlan createPlan(Set<ArchiveKey> brokenChanges, List<PartitionEdit> allEdits) {
    duplicates
        .remainder
        .toCompleteGraph()
        .views()
        .forEach(view -> targetViews.put(view.address(), view));
    edits.stream()
        .collect(
            Collectors.groupingBy(
                edit -> edit.versions().editVersion(), TreeMap::new, Collectors.toList()))
        .values()
        .forEach(this::followChange);
    viewsByLostSource
        .keySet()
        .removeIf(source -> duplicates.hasOwner(source) || deletedActors.contains(source));
    Set<ActorAddress> requiredViews = new HashSet<>(viewsByLostSource.values());
    lostViews
        .keySet()
        .removeIf(view ->
            duplicates.hasOwner(view)
                || (deletedActors.contains(view) && !requiredViews.contains(view)));
    lostViews.forEach(this::restoreView);
    return TopologyPlanner.planRemoval(
        duplicates,
        SourceRelinker.addSources(linkViews(allEdits), viewsByLostSource, lostIntervalsS),
        partitionIds,
        assembler -> {
          assembler.supersedeEdits(edits, brokenChanges);
          current.partitions().keySet().forEach(id -> planRecovery(id, assembler.getBuilder(id)));
        });
  }

  private void followChange(List<PartitionEdit> change) {
    for (PartitionEdit edit : change) {
      edit.listDepartingActors().forEach(viewsByLostSource::remove);
      edit.listDepartingActors().forEach(lostViews::remove);
    }
    for (PartitionEdit edit : change) {
      edit.schedule().pinnedViews().forEach(view -> pinnedViews.put(view.address(), view));
      List<SiteLink> earlierLinks =
          lostLinksByPartition.getOrDefault(edit.partitionId(), List.of());
      lostLinksByPartition.put(
          edit.partitionId(),
          edit.inPlace()
              ? edit.linkChanges().updateSiteLinks(edit.linkChanges().updateLinks(earlierLinks))
              : listLinks(edit.views(), edit.siteLinks()));
      for (ViewEntry view : edit.views()) {
        if (!view.isRemote()) {
          lostViews.put(view.address(), new LostView(edit.partitionId(), view));
          view.listSources().forEach(source -> viewsByLostSource.put(source, view.address()));
          SourceRelinker.recordIntervals(view, lostIntervalsS);
        }
      }
    }
  }

  private static List<SiteLink> listLinks(List<ViewEntry> views, List<SiteLink> siteLinks) {
    return Stream.concat(ViewEntry.listLinks(views).stream(), siteLinks.stream()).toList();
  }

  private void restoreView(ActorAddress address, LostView view) {
    PinnedView pinned = pinnedViews.get(address);
    partitionIds.put(address, view.partitionId());
    targetViews.put(
        address,
        new ViewDefinition(
            address,
            current.map().getHomeSite(view.partitionId()).name(),
            List.of(),
            view.entry().parameters(),
            view.entry().sourceType(),
            List.of(),
            List.of(),
            pinned == null ? Map.of() : pinned.attributes()));
  }

  /**
   * Gives each view the parents that it has in either history, so that no source is missing from an
   * ancestor. A link that a change removed is used only if that history also removed its input.
   */
  private Graph linkViews(List<PartitionEdit> allEdits) {
    ParentLinker linker = new ParentLinker(current.map().getSettings(), targetViews.values());
    linker.addCandidates(
        current.partitions().keySet().stream().flatMap(this::listLinksOfKeptViews));
    linker.addCandidates(lostLinksByPartition.values().stream().flatMap(List::stream));
    Set<ActorAddress> removedActors = new HashSet<>();
    allEdits.forEach(edit -> removedActors.addAll(edit.listRemovedActors()));
    for (PartitionEdit edit : allEdits.reversed()) {
      LinkChanges changes = edit.linkChanges();
      linker.addParameters(edit.views());
      linker.addCandidates(
          Stream.concat(changes.removedLinks().stream(), changes.removedSiteLinks().stream())
              .filter(link -> removedActors.contains(link.input())));
    }
    return linker.createGraph();
  }

  private Stream<SiteLink> listLinksOfKeptViews(Integer partitionId) {
    PartitionTopology topology = current.getTopology(partitionId);
    return listLinks(topology.views(), topology.siteLinks()).stream()
        .filter(link -> {
          Integer ownerId = partitionIds.get(link.input());
          return ownerId != null
              && PartitionInfo.getSiteIndex(ownerId) == PartitionInfo.getSiteIndex(partitionId);
        });
  }

  private void planRecovery(Integer partitionId, EditBuilder builder) {
    List<ActorAddress> restoredActors =
        Stream.concat(lostViews.keySet().stream(), viewsByLostSource.keySet().stream())
            .filter(actor ->
                partitionId.equals(partitionIds.get(viewsByLostSource.getOrDefault(actor, actor))))
            .toList();
    List<ActorAddress> keptCopies = duplicates.listKeptCopies(partitionId);
    if (restoredActors.isEmpty()
        && keptCopies.isEmpty()
        && !missedEdits.containsKey(partitionId)
        && duplicates.obsoleteActorsByPartition.getOrDefault(partitionId, List.of()).isEmpty()) {
      return;
    }
    List<byte[]> states = new ArrayList<>();
    List<ActorAddress> unarchivedActors = new ArrayList<>();
    for (ActorAddress actor : restoredActors) {
      ActorHistories.BaseState base = histories.findBaseState(actor);
      if (base == null) {
        unarchivedActors.add(actor);
      } else if (!base.isEmpty()) {
        states.add(base.bytes());
      }
    }
    List<byte[]> rules =
        restoredActors.stream().noneMatch(lostViews::containsKey)
            ? List.of()
            : MissedEdits.mergeExports(missedEdits.values(), ArchiveKey.Kind.RULES).stream()
                .map(MissedEdits.Export::bytes)
                .toList();
    // A reader may hold a higher version from an obsolete copy.
    builder.markActorGained();
    builder.setRecovery(
        new EditRecovery(
            keptCopies,
            states,
            rules,
            List.of(),
            unarchivedActors,
            listExportedActors(partitionId)));
  }

  /** An obsolete copy lives on in the kept one, unless a lost edit has deleted it. */
  private List<ActorAddress> listExportedActors(int partitionId) {
    Set<ActorAddress> formerActors = new HashSet<>();
    edits.stream()
        .filter(edit -> edit.partitionId() == partitionId)
        .forEach(edit -> formerActors.addAll(edit.listDeletedActors()));
    return duplicates.obsoleteActorsByPartition.getOrDefault(partitionId, List.of()).stream()
        .filter(actor -> !formerActors.contains(actor))
        .toList();
  }
}
