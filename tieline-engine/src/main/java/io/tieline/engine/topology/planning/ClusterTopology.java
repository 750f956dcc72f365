package io.tieline.engine.topology.planning;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.catalog.placement.SiteDigests;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.PartitionTopology;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.change.Verification;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.SiteVersions;
import io.tieline.runtime.wire.WireReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * The topology of a cluster's reachable sites, as their partitions reported it between two changes.
 *
 * @param map has the newest known copy for an unreachable site
 * @param partitions every partition of the reachable sites, by ascending id
 * @param unreachableSites the indexes of the other sites, in ascending order
 */
public record ClusterTopology(
    ClusterMap map, Map<Integer, Part> partitions, List<Integer> unreachableSites) {
  /** {@code newestVersion} is the highest version among the partition's actors. */
  public record Part(ChangeStatus status, long newestVersion, PartitionTopology topology) {
    /** Decodes a reply of {@code TopologyMethods.ANCESTORS_METHOD}. */
    public static Part read(WireReader input) {
      return new Part(ChangeStatus.read(input), input.readVarLong(), PartitionTopology.read(input));
    }
  }

  /** Returns the partitions that lack a committed change; see {@code Reconciler}. */
  public List<Integer> listPartitionsBehind() {
    return partitions.entrySet().stream()
        .filter(entry ->
            entry
                .getValue()
                .status()
                .isBehind(
                    entry.getValue().topology().versions(),
                    EditVersions.findPublished(map, entry.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the partitions that have lost entries of a change, and have not yet logged that. */
  public List<Integer> listPartitionsWithUnloggedLoss() {
    return partitions.entrySet().stream()
        .filter(entry ->
            entry.getValue().topology().verification() == Verification.VERIFIED
                && entry
                    .getValue()
                    .status()
                    .hasLostEdit(
                        entry.getValue().topology().versions(),
                        EditVersions.findPublished(map, entry.getKey()),
                        ChangeStatus.Phase.FROZEN))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Throws {@link AdminException} if a partition may have lost a change that no reachable site
   * knows.
   */
  public void requireVerified() {
    List<Integer> partitionIds =
        partitions.keySet().stream()
            .filter(id -> getTopology(id).verification().blocksServing())
            .toList();
    if (!partitionIds.isEmpty()) {
      throw new AdminException(
          "waiting for the verification of the partitions "
              + partitionIds
              + ", which may have lost a topology change; 'cluster status' names the cause");
    }
  }

  /** Throws {@link AdminException} unless this is the newest committed topology. */
  public void requireReconciled() {
    List<Integer> partitionIds = listPartitionsBehind();
    if (!partitionIds.isEmpty()) {
      throw new AdminException(
          "waiting for the reconciliation of the partitions "
              + partitionIds
              + ", which have lost a topology change");
    }
    requireVerified();
  }

  public PartitionTopology getTopology(int partitionId) {
    return Objects.requireNonNull(partitions.get(partitionId)).topology();
  }

  /** Returns a copy in which {@code editor} has replaced the topology of each partition. */
  public ClusterTopology mapTopologies(
      BiFunction<Integer, PartitionTopology, PartitionTopology> editor) {
    Map<Integer, Part> parts = new TreeMap<>();
    partitions.forEach((id, part) ->
        parts.put(
            id, new Part(part.status(), part.newestVersion(), editor.apply(id, part.topology()))));
    return new ClusterTopology(map, parts, unreachableSites);
  }

  /**
   * Returns the views of each partition. They have no placement paths. An input in another
   * reachable site is listed if that site has the {@link SiteLink}; one in an unreachable site, if
   * the view still links it.
   */
  public Map<Integer, List<ViewDefinition>> listViews() {
    Map<ActorAddress, List<ActorAddress>> linkedInputs = new HashMap<>();
    listSiteLinks()
        .forEach(link ->
            linkedInputs
                .computeIfAbsent(link.parent(), parent -> new ArrayList<>())
                .add(link.input()));
    Map<Integer, List<ViewDefinition>> views = new TreeMap<>();
    partitions.forEach((partitionId, part) ->
        views.put(
            partitionId,
            part.topology().views().stream()
                .filter(entry -> !entry.isRemote())
                .map(entry ->
                    defineView(
                        partitionId,
                        part.topology().views(),
                        entry,
                        linkedInputs.getOrDefault(entry.address(), List.of())))
                .toList()));
    return views;
  }

  private ViewDefinition defineView(
      int partitionId, List<ViewEntry> entries, ViewEntry view, List<ActorAddress> linkedInputs) {
    SiteMap site = map.getHomeSite(partitionId);
    Set<ActorAddress> inputs = new LinkedHashSet<>();
    for (int position : view.inputs()) {
      ViewEntry input = entries.get(position);
      if (!input.isRemote()
          || isUnreachable(input.remotePartitionId())
          || PartitionInfo.getSiteIndex(input.remotePartitionId()) == site.getIndex()) {
        inputs.add(input.address());
      }
    }
    inputs.addAll(linkedInputs);
    PinnedView pinned = map.findPinnedView(view.address());
    return new ViewDefinition(
        view.address(),
        site.name(),
        List.of(),
        view.parameters(),
        view.sourceType(),
        view.sourceIds(),
        List.copyOf(inputs),
        pinned == null ? Map.of() : pinned.attributes());
  }

  /** Returns all views. An input's type precedes its parent's, so they are ordered by type. */
  public Graph toGraph() {
    return new Graph(
        listViews().values().stream()
            .flatMap(List::stream)
            .sorted(
                Comparator.comparingInt(
                    view -> map.getSettings().findTypeIndex(view.address().type())))
            .toList());
  }

  /** Like {@link #toGraph}, but throws {@link AdminException} if a site is unreachable. */
  public Graph toCompleteGraph() {
    if (!unreachableSites.isEmpty()) {
      throw new AdminException(
          "waiting for the unreachable sites "
              + unreachableSites.stream().map(index -> map.getSites().get(index).name()).toList());
    }
    return toGraph();
  }

  /** Like {@link #toCompleteGraph}, but also throws if a partition lacks a committed change. */
  public Graph toReconciledGraph() {
    Graph graph = toCompleteGraph();
    requireReconciled();
    return graph;
  }

  /** Returns the partition of each view. */
  public Map<ActorAddress, Integer> locateViews() {
    Map<ActorAddress, Integer> partitionIds = new HashMap<>();
    partitions.forEach((partitionId, part) ->
        part.topology().views().stream()
            .filter(entry -> !entry.isRemote())
            .forEach(entry -> partitionIds.put(entry.address(), partitionId)));
    return partitionIds;
  }

  public List<SiteMap> listReachableSites() {
    return map.getSites().stream()
        .filter(site -> !unreachableSites.contains(site.getIndex()))
        .toList();
  }

  /** Returns digests that are valid for one site, also if another has copies of its actors. */
  public SiteDigests computeDigests(int siteIndex) {
    Map<Integer, Part> parts = new TreeMap<>(partitions);
    parts.keySet().removeIf(id -> PartitionInfo.getSiteIndex(id) != siteIndex);
    ClusterTopology site = new ClusterTopology(map, parts, List.of());
    List<ViewDefinition> views = new ArrayList<>(site.toGraph().views());
    site.listSiteLinks()
        .forEach(link ->
            views.add(
                new ViewDefinition(
                    link.parent(),
                    "",
                    List.of(),
                    List.of(),
                    "",
                    List.of(),
                    List.of(link.input()),
                    Map.of())));
    Set<ActorAddress> ownedViews = site.locateViews().keySet();
    return new SiteDigests(
        new Graph(views),
        siteIndex + 2,
        view -> ownedViews.contains(view) ? siteIndex : siteIndex + 1);
  }

  long countSources() {
    return partitions.values().stream().mapToLong(part -> part.topology().sourceCount()).sum();
  }

  public List<SiteLink> listSiteLinks() {
    return partitions.values().stream()
        .flatMap(part -> part.topology().siteLinks().stream())
        .toList();
  }

  /** Returns whether a view's inputs differ from those that the inputs' sites have decided. */
  public boolean hasOutdatedSiteLinks() {
    return listViews().entrySet().stream()
        .anyMatch(entry -> {
          EditBuilder present = new EditBuilder(entry.getKey(), getTopology(entry.getKey()));
          return entry.getValue().stream()
              .anyMatch(view ->
                  !present.hasInputs(
                      Objects.requireNonNull(present.findOldEntry(view.address())), view.inputs()));
        });
  }

  /** Returns the remote inputs in unreachable sites, of all partitions. */
  List<ViewEntry> listUnreachableInputs() {
    return partitions.values().stream()
        .flatMap(part -> part.topology().views().stream())
        .filter(entry -> entry.isRemote() && isUnreachable(entry.remotePartitionId()))
        .toList();
  }

  public boolean isUnreachable(int partitionId) {
    return unreachableSites.contains(PartitionInfo.getSiteIndex(partitionId));
  }

  /** Returns the version from which each site's summary includes all changes that are known. */
  SiteVersions getRequiredVersions() {
    return Stream.concat(
            partitions.values().stream().map(part -> part.status().requiredVersions()),
            map.getSites().stream().map(site -> site.summary().requiredVersions()))
        .reduce(SiteVersions.EMPTY, SiteVersions::mergeWith);
  }

  /**
   * Returns the version of the next change. It and the one below it are unused in every reachable
   * site.
   */
  public long getNextVersion() {
    return 2
        + Math.max(
            partitions.values().stream().mapToLong(part -> part.status().version()).max().orElse(0),
            map.getSites().stream().mapToLong(SiteMap::topologyVersion).max().orElse(0));
  }
}
