package io.tieline.engine.topology.reconciliation;

import io.tieline.api.ActorAddress;
import io.tieline.engine.history.HistoryReference;
import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.partition.change.EditRecovery;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.PartitionTopology;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.engine.partition.replica.ExportedStates;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.EditBuilder;
import io.tieline.engine.topology.planning.PlanAssembler;
import io.tieline.engine.topology.planning.TopologyDiff;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PartitionVersions;
import io.tieline.protocol.cluster.PinnedView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Plans the change that gives partitions the edits which they have missed. Views get the topology
 * versions of those edits, which their parents in other partitions already expect.
 *
 * <p>An actor that only its former owner has is moved. One that both have is removed from the
 * former owner. One that neither has is added, with its archived state; without one, its partition
 * reports a loss. A copy that a later state has superseded does not count.
 */
public final class ReconciliationPlanner {
  /** {@code view} is the source's view, or the view itself. */
  private record Location(int partitionId, ActorAddress view) {}

  private final ClusterTopology actual;
  private final Map<Integer, MissedEdits> missedEdits;
  private final Map<Map.Entry<Integer, ActorAddress>, HistoryReference> references;

  /** The stored readings of dropped copies, which an archived state has counted. */
  private final Map<ActorAddress, List<HistoryReference>> earlierCopies = new HashMap<>();

  private final PlanAssembler assembler;
  private final Map<ActorAddress, List<Location>> actualLocations;
  private final Map<ActorAddress, Location> expectedLocations = new LinkedHashMap<>();
  private final Map<Integer, List<ActorAddress>> removedActorsByPartition = new TreeMap<>();
  private final Map<Integer, List<byte[]>> addedStatesByPartition = new HashMap<>();
  private final Map<Integer, List<ActorAddress>> replacedActorsByPartition = new HashMap<>();
  private final Map<Integer, List<ActorAddress>> unarchivedActorsByPartition = new HashMap<>();
  private final Set<Integer> outdatedPartitionIds = new TreeSet<>();
  private List<PartitionEdit> edits;
  private ClusterTopology expected;

  /**
   * Replays the missed edits on the description of their partitions.
   *
   * @param actual lists every source that a missed edit names, in each partition of {@code
   *     missedEdits}
   * @param missedEdits for each partition that is behind, or that a broken change edits
   * @param references by partition and source of {@code actual}
   */
  public ReconciliationPlanner(
      ClusterTopology actual,
      Map<Integer, MissedEdits> missedEdits,
      Map<Map.Entry<Integer, ActorAddress>, HistoryReference> references) {
    this.references = references;
    this.actual = actual;
    this.missedEdits = missedEdits;
    assembler = new PlanAssembler(actual, actual.getNextVersion());
    actualLocations = locateActors(actual);
    edits = MissedEdits.mergeEdits(missedEdits.values());
    expected =
        actual.mapTopologies((id, topology) -> {
          PartitionTopology result = topology;
          MissedEdits missed = missedEdits.get(id);
          for (PartitionEdit edit :
              missed == null ? List.<PartitionEdit>of() : missed.listEdits()) {
            result = EditReplayer.applyEdit(result, edit);
          }
          return result;
        });
  }

  /** Throws {@link IllegalArgumentException} if the archived edits do not give a valid topology. */
  public TopologyPlan createPlan(Set<ArchiveKey> brokenChanges, Set<Integer> maskingPartitionIds) {
    if (!findConflict().isEmpty()
        && brokenChanges.isEmpty()
        && missedEdits.values().stream().noneMatch(MissedEdits::hasTransfers)) {
      // The edits follow one that no site has archived, so the site keeps its older topology.
      edits = List.of();
      expected = actual;
    }
    String conflict = findConflict();
    if (!conflict.isEmpty()) {
      throw new IllegalArgumentException(conflict);
    }
    selectLocations();
    ActorHistories histories =
        new ActorHistories(
            edits,
            MissedEdits.mergeExports(missedEdits.values(), ArchiveKey.Kind.STATES),
            (actor, id) -> listCopies(actor).stream().anyMatch(copy -> copy.partitionId() == id));
    dropSupersededCopies(histories);
    dropReplacedCopies();
    expected.partitions().forEach((id, part) -> planViews(id, part.topology()));
    expectedLocations.forEach(
        (actor, location) -> planAddition(actor, location.partitionId(), histories));
    actualLocations.forEach(this::planDepartures);
    for (PartitionEdit edit : edits) {
      edit.unprovenViews().forEach(assembler.getBuilder(edit.partitionId())::addUnprovenView);
    }
    assembler.supersedeEdits(edits, brokenChanges);
    actual.partitions().keySet().forEach(this::planRecovery);
    ClusterMap map = planMap();
    return assembler.createPlan(
        index ->
            maskingPartitionIds.stream().anyMatch(id -> PartitionInfo.getSiteIndex(id) == index)
                // No archived summary has both the masked edits and the later ones.
                ? expected
                    .computeDigests(index)
                    .createUpdatedSummary(
                        actual.map().getSites().get(index), actual.computeDigests(index))
                : map.getSites().get(index).summary(),
        new TopologyDiff());
  }

  /**
   * Returns the partitions that {@link #createPlan} gives an outdated source, because its newer
   * state is not archived.
   */
  public Set<Integer> listPartitionsWithOutdatedSources() {
    return outdatedPartitionIds;
  }

  private static Map<ActorAddress, List<Location>> locateActors(ClusterTopology topology) {
    Map<ActorAddress, List<Location>> locations = new LinkedHashMap<>();
    topology
        .partitions()
        .forEach((id, part) -> {
          for (ViewEntry view : part.topology().views()) {
            Location location = new Location(id, view.address());
            view.listOwnedActors()
                .forEach(actor ->
                    locations.computeIfAbsent(actor, _ -> new ArrayList<>(1)).add(location));
          }
        });
    return locations;
  }

  /** Returns why {@link #expected} is invalid; otherwise an empty string. */
  public String findConflict() {
    Set<ActorAddress> ownedViews = new HashSet<>();
    List<ActorAddress> linkedViews = new ArrayList<>();
    for (int partitionId : expected.partitions().keySet()) {
      for (ViewEntry view : expected.getTopology(partitionId).views()) {
        if (!view.isRemote() && !ownedViews.add(view.address())) {
          return view.address() + " would be in two partitions";
        }
        if (view.isRemote()
            && !expected.isUnreachable(view.remotePartitionId())
            && !canRelink(partitionId, view)) {
          linkedViews.add(view.address());
        }
      }
    }
    if (expected.unreachableSites().isEmpty()) {
      expected.listSiteLinks().forEach(link -> linkedViews.add(link.parent()));
    }
    return linkedViews.stream()
        .filter(view -> !ownedViews.contains(view))
        .map(view -> view + " would be linked, but in no partition")
        .findFirst()
        .orElse("");
  }

  /**
   * The input's site decides whether a link between sites exists, unless it lacks an edit for good.
   * The parent's site may have been cut off when the input was removed.
   */
  private boolean canRelink(int partitionId, ViewEntry input) {
    int siteIndex = PartitionInfo.getSiteIndex(input.remotePartitionId());
    return siteIndex != PartitionInfo.getSiteIndex(partitionId)
        && missedEdits.entrySet().stream()
            .filter(entry -> PartitionInfo.getSiteIndex(entry.getKey()) == siteIndex)
            .allMatch(entry -> entry.getValue().isComplete());
  }

  /**
   * A source whose departure is not archived is listed twice, and the newest edit that names it
   * decides.
   */
  private void selectLocations() {
    Map<ActorAddress, List<Location>> candidates = locateActors(expected);
    candidates.forEach((actor, locations) -> expectedLocations.put(actor, locations.getFirst()));
    for (PartitionEdit edit : edits) {
      for (ViewEntry view : edit.views()) {
        Location location = new Location(edit.partitionId(), view.address());
        view.listSources().stream()
            .filter(source -> candidates.getOrDefault(source, List.of()).contains(location))
            .forEach(source -> expectedLocations.put(source, location));
      }
    }
  }

  /**
   * A source that left a partition and returns to it must bring the state that it got in between.
   */
  private void dropReplacedCopies() {
    for (PartitionEdit edit : edits) {
      int partitionId = edit.partitionId();
      for (PartitionEdit.Move departure : edit.departures()) {
        ActorAddress actor = departure.address();
        Location destination = expectedLocations.get(actor);
        List<Location> copies = listCopies(actor);
        if (destination != null
            && destination.partitionId() == partitionId
            && !destination.view().equals(actor)
            && copies.stream()
                .anyMatch(copy ->
                    copy.partitionId() != partitionId
                        && actual.getTopology(copy.partitionId()).versions().editVersion()
                            >= edit.versions().editVersion())
            && copies.removeIf(copy -> copy.partitionId() == partitionId)) {
          addToList(removedActorsByPartition, partitionId, actor);
        }
      }
    }
  }

  /**
   * A view's fields follow from its inputs, so its copy is dropped only if the view was removed.
   */
  private void dropSupersededCopies(ActorHistories histories) {
    actualLocations.forEach((actor, copies) -> {
      Location destination = expectedLocations.get(actor);
      for (Location copy : List.copyOf(copies)) {
        int partitionId = copy.partitionId();
        if (copy.view().equals(actor)
            ? histories.isRecreated(actor, partitionId)
            : histories.isSuperseded(actor, partitionId)) {
          copies.remove(copy);
          HistoryReference reference = references.get(Map.entry(partitionId, actor));
          if (reference != null
              && !reference.isEmpty()
              && !histories.isRecreated(actor, partitionId)) {
            earlierCopies.computeIfAbsent(actor, _ -> new ArrayList<>()).add(reference);
          }
          addToList(removedActorsByPartition, partitionId, actor);
          if (destination == null || destination.partitionId() != partitionId) {
            assembler.getBuilder(partitionId).addDeparture(actor, PartitionEdit.Move.REMOVED);
          } else if (copy.view().equals(actor)) {
            assembler.getBuilder(partitionId).requireRebuild();
          }
        }
      }
    });
    actualLocations.values().removeIf(List::isEmpty);
  }

  private List<Location> listCopies(ActorAddress actor) {
    return actualLocations.getOrDefault(actor, List.of());
  }

  private static <T> void addToList(Map<Integer, List<T>> lists, int partitionId, T element) {
    lists.computeIfAbsent(partitionId, _ -> new ArrayList<>()).add(element);
  }

  private void planViews(int partitionId, PartitionTopology topology) {
    EditBuilder builder = assembler.getBuilder(partitionId);
    topology.siteLinks().forEach(builder::addSiteLink);
    for (ViewEntry view : topology.views()) {
      Location location = new Location(partitionId, view.address());
      builder.addView(
          view.withSources(
              view.listSources().stream()
                  .filter(source ->
                      location.equals(expectedLocations.get(source))
                          && !listCopies(source).contains(location))
                  .toList()));
    }
  }

  /**
   * An actor may have moved on within its site, so the state can be from another partition's
   * import.
   */
  private void planAddition(ActorAddress actor, int partitionId, ActorHistories histories) {
    if (actualLocations.containsKey(actor)) {
      if (listCopies(actor).stream()
          .allMatch(copy ->
              !copy.view().equals(actor) && histories.hasReturned(actor, copy.partitionId()))) {
        outdatedPartitionIds.add(partitionId);
      }
      return;
    }
    assembler.getBuilder(partitionId).markActorGained();
    ActorHistories.BaseState base = histories.findBaseState(actor);
    if (base == null) {
      addToList(unarchivedActorsByPartition, partitionId, actor);
    } else if (!base.isEmpty()) {
      byte[] state = base.bytes();
      for (HistoryReference earlier : earlierCopies.getOrDefault(actor, List.of())) {
        state = ExportedStates.addEarlierCopy(state, earlier);
      }
      addToList(addedStatesByPartition, partitionId, state);
    }
    if (histories.isRecreated(actor, partitionId)
        || (base != null && histories.hasLeft(actor, partitionId))) {
      addToList(replacedActorsByPartition, partitionId, actor);
    }
  }

  private void planDepartures(ActorAddress actor, List<Location> copies) {
    Location destination = expectedLocations.get(actor);
    List<Integer> originIds =
        copies.stream()
            .map(Location::partitionId)
            .sorted(Comparator.comparingLong(id -> actual.getTopology(id).versions().editVersion()))
            .collect(Collectors.toCollection(ArrayList::new));
    if (destination != null && !originIds.remove(Integer.valueOf(destination.partitionId()))) {
      int originId = originIds.removeLast();
      assembler.getBuilder(originId).addDeparture(actor, destination.partitionId());
      assembler.getBuilder(destination.partitionId()).addArrival(actor, originId);
      assembler.addTransfer(originId, destination.partitionId());
    }
    for (int originId : originIds) {
      assembler.getBuilder(originId).addDeparture(actor, PartitionEdit.Move.REMOVED);
      addToList(removedActorsByPartition, originId, actor);
    }
  }

  private void planRecovery(int partitionId) {
    PartitionVersions originVersions = actual.getTopology(partitionId).versions().originVersions();
    List<ActorAddress> heldSources = new ArrayList<>();
    removedActorsByPartition.forEach((originId, actors) -> {
      long moveVersion = originVersions.getVersion(originId);
      if (actual.getTopology(originId).versions().transferVersion() < moveVersion
          || edits.stream()
              .anyMatch(edit ->
                  edit.partitionId() == originId && edit.versions().editVersion() == moveVersion)) {
        heldSources.addAll(actors);
      }
    });
    MissedEdits missed = missedEdits.get(partitionId);
    if (!heldSources.isEmpty() || (missed != null && !removedActorsByPartition.isEmpty())) {
      // A reader may hold an obsolete copy, whose version jumped when its partition was set back.
      assembler.getBuilder(partitionId).markActorGained();
    }
    if (missed != null) {
      assembler
          .getBuilder(partitionId)
          .setRecovery(
              new EditRecovery(
                  heldSources,
                  addedStatesByPartition.getOrDefault(partitionId, List.of()),
                  MissedEdits.mergeExports(missedEdits.values(), ArchiveKey.Kind.RULES).stream()
                      .map(MissedEdits.Export::bytes)
                      .toList(),
                  replacedActorsByPartition.getOrDefault(partitionId, List.of()),
                  unarchivedActorsByPartition.getOrDefault(partitionId, List.of()),
                  listExportedActors(partitionId)));
    } else if (!heldSources.isEmpty()) {
      assembler
          .getBuilder(partitionId)
          .setRecovery(
              new EditRecovery(heldSources, List.of(), List.of(), List.of(), List.of(), List.of()));
    }
  }

  /** See {@link EditRecovery#exportedActors}. */
  private List<ActorAddress> listExportedActors(int partitionId) {
    Set<ActorAddress> copies =
        new HashSet<>(removedActorsByPartition.getOrDefault(partitionId, List.of()));
    return edits.stream()
        .filter(edit -> edit.partitionId() == partitionId)
        .flatMap(edit -> edit.departures().stream())
        .filter(
            move -> move.peerId() != PartitionEdit.Move.REMOVED && copies.contains(move.address()))
        .map(PartitionEdit.Move::address)
        .toList();
  }

  /**
   * Plans the changes of the sites' maps, and returns the map with the summaries of {@link
   * #expected}.
   */
  private ClusterMap planMap() {
    ClusterMap map = actual.map();
    Map<ActorAddress, PinnedView> pinnedViews = new HashMap<>();
    map.getSites()
        .forEach(site -> site.pinnedViews().forEach(view -> pinnedViews.put(view.address(), view)));
    for (PartitionEdit edit : edits) {
      if (!edit.schedule().partitionIds().isEmpty()
          && edit.versions().editVersion()
              > map.getHomeSite(edit.partitionId()).topologyVersion()) {
        map =
            map.withSite(
                map.getHomeSite(edit.partitionId()).withSummary(edit.schedule().summary()));
        edit.schedule().pinnedViews().forEach(view -> pinnedViews.put(view.address(), view));
      }
    }
    ClusterSettings settings = map.getSettings();
    Map<ActorAddress, Set<Long>> versionsByView = new HashMap<>();
    expected
        .partitions()
        .forEach((id, part) -> {
          for (ViewEntry view : part.topology().views()) {
            versionsByView
                .computeIfAbsent(view.address(), _ -> new HashSet<>())
                .add(view.topologyVersion());
            if (!view.isRemote()
                && settings.schemas().get(settings.findTypeIndex(view.address().type())).pinned()) {
              PinnedView known = pinnedViews.get(view.address());
              assembler.addPinnedView(
                  new PinnedView(
                      view.address(), id, known == null ? Map.of() : known.attributes()));
            }
          }
        });
    if (versionsByView.values().stream().anyMatch(versions -> versions.size() > 1)
        || expected.hasOutdatedSiteLinks()) {
      assembler.requestRelinking();
    }
    // A coordinator that was lost cannot mark its sites as stable again.
    actual.listReachableSites().stream()
        .filter(site -> !site.topologyStable())
        .forEach(site -> assembler.getBuilder(site.partitions().getFirst().id()).markChanged());
    return map;
  }
}
