package io.tieline.core.topology;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.core.catalog.placement.GraphValidator;
import io.tieline.core.partition.change.ChangeSchedule;
import io.tieline.core.partition.change.ChangeSchedule.Transfer;
import io.tieline.core.partition.change.PartitionEdit;
import io.tieline.core.partition.change.PartitionEdit.Departure;
import io.tieline.core.partition.change.PartitionTopology;
import io.tieline.core.partition.change.ViewEntry;
import io.tieline.core.rule.RuleBook;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.cluster.SiteMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Computes the edits that turn a cluster's topology into a target graph.
 *
 * <p>A view gets the new topology version if its partition, its sources or its links change, or if
 * one of its inputs gets it. Every other view keeps its version, and so stays fresh throughout.
 */
public final class TopologyPlanner {
  /**
   * A former owner goes on marking a frozen source as silent, and updating a view, until it
   * activates. The new owner's versions start this far above all that were read: weeks of entries.
   */
  private static final long VERSION_MARGIN = 1L << 32;

  private final ClusterTopology current;
  private final long version;
  private final Map<ActorAddress, Integer> oldPartitionIds;
  private final Map<ActorAddress, Integer> partitionIds;
  private final Map<Integer, EditBuilder> builders = new TreeMap<>();
  private final Map<ActorAddress, Long> versions = new HashMap<>();
  private final Set<Transfer> transfers = new LinkedHashSet<>();
  private final List<PinnedView> pinnedViews = new ArrayList<>();
  private final TopologyDiff diff = new TopologyDiff();

  /** By type and id: the present view of each source that the target has not yet listed. */
  private final Map<String, Map<String, ActorAddress>> unlistedSources = new HashMap<>();

  private TopologyPlanner(ClusterTopology current, Map<ActorAddress, Integer> partitionIds) {
    this.current = current;
    this.partitionIds = partitionIds;
    version = current.getNextVersion();
    oldPartitionIds = current.locateViews();
    current
        .partitions()
        .forEach((partitionId, part) -> {
          builders.put(partitionId, new EditBuilder(part.topology()));
          for (ViewEntry view : part.topology().views()) {
            Map<String, ActorAddress> views = getUnlistedSources(view.sourceType());
            view.sourceIds().forEach(id -> views.put(id, view.address()));
          }
        });
  }

  /**
   * Plans the change to {@code target}.
   *
   * @throws IllegalArgumentException if the graph is invalid, or takes away the actor of a rule
   */
  public static TopologyPlan planChange(ClusterTopology current, Graph target) {
    GraphValidator.validateGraph(
        target,
        current.map().getSettings(),
        current.map().getSites().stream().map(SiteMap::name).toList());
    return new TopologyPlanner(current, ViewPlacer.placeViews(current, target)).createPlan(target);
  }

  /** Plans to move views, with their sources, to the partitions in {@code destinationIds}. */
  public static TopologyPlan planMove(
      ClusterTopology current, Map<ActorAddress, Integer> destinationIds) {
    Map<ActorAddress, Integer> partitionIds = current.locateViews();
    destinationIds.forEach((address, partitionId) -> {
      if (partitionIds.put(address, partitionId) == null
          || !current.partitions().containsKey(partitionId)) {
        throw new IllegalArgumentException(
            "the cluster lacks the view " + address + " or the partition " + partitionId);
      }
    });
    return new TopologyPlanner(current, partitionIds).createPlan(current.toGraph());
  }

  private TopologyPlan createPlan(Graph target) {
    long sourceCount = countUnlistedSources();
    target.views().forEach(this::planView);
    diff.setSourceCounts(sourceCount, countUnlistedSources());
    current.partitions().forEach((partitionId, part) -> planRemovals(partitionId, part.topology()));
    List<Integer> siteIndexes =
        current.map().getSites().stream()
            .filter(this::isSiteChanged)
            .map(SiteMap::getIndex)
            .toList();
    if (!siteIndexes.isEmpty() && builders.values().stream().noneMatch(EditBuilder::isChanged)) {
      // Only attributes of pinned views change, but the change needs a coordinator.
      builders.values().iterator().next().markChanged();
      return createEdits(
          Stream.concat(
                  siteIndexes.stream(),
                  Stream.of(PartitionInfo.getSiteIndex(builders.keySet().iterator().next())))
              .distinct()
              .toList());
    }
    return createEdits(siteIndexes);
  }

  private TopologyPlan createEdits(List<Integer> siteIndexes) {
    long minimumVersion =
        VERSION_MARGIN
            + current.partitions().values().stream()
                .mapToLong(ClusterTopology.Part::newestVersion)
                .max()
                .orElse(0);
    TreeMap<Integer, PartitionEdit> edits = new TreeMap<>();
    builders.forEach((partitionId, builder) -> {
      if (builder.isChanged()) {
        PartitionEdit edit = builder.createEdit(minimumVersion);
        RuleBook.checkDepartures(
            Objects.requireNonNull(current.partitions().get(partitionId)).topology().rules(),
            edit.listDepartingActors());
        edits.put(partitionId, edit);
      }
    });
    if (!edits.isEmpty()) {
      ChangeSchedule schedule =
          new ChangeSchedule(
              List.copyOf(edits.keySet()),
              List.copyOf(transfers),
              siteIndexes,
              pinnedViews.stream()
                  .filter(
                      view -> siteIndexes.contains(PartitionInfo.getSiteIndex(view.partitionId())))
                  .toList());
      edits.put(edits.firstKey(), edits.firstEntry().getValue().withSchedule(schedule));
    }
    return new TopologyPlan(current, version, edits, diff);
  }

  private void planView(ViewDefinition view) {
    ActorAddress address = view.address();
    int partitionId = getPartitionId(address);
    EditBuilder builder = getBuilder(partitionId);
    Integer oldPartitionId = oldPartitionIds.get(address);
    ViewEntry old =
        oldPartitionId == null ? null : getBuilder(oldPartitionId).findOldEntry(address);
    List<String> gainedIds = planSources(view, partitionId);
    List<Long> parameters = ViewEntry.trimParameters(view.parameters());
    boolean relinked = true;
    if (oldPartitionId == null || old == null) {
      diff.addActor(address, TopologyDiff.Kind.ADDED, "in " + getSiteName(partitionId));
      builder.addActor(address, false);
    } else if (oldPartitionId != partitionId) {
      diff.addActor(
          address,
          TopologyDiff.Kind.MOVED,
          "from " + describePartition(oldPartitionId) + " to " + describePartition(partitionId));
      planTransfer(address, oldPartitionId, partitionId);
    } else {
      boolean sameInputs = builder.hasInputs(old, view.inputs());
      if (!sameInputs || !old.parameters().equals(parameters)) {
        diff.addActor(
            address,
            TopologyDiff.Kind.CHANGED,
            sameInputs
                ? "from parameters " + old.parameters() + " to " + parameters
                : "from " + old.inputs().size() + " to " + view.inputs().size() + " inputs");
        builder.markChanged();
      }
      relinked =
          !sameInputs
              || !gainedIds.isEmpty()
              || old.sourceIds().size() != view.sourceIds().size()
              || view.inputs().stream().anyMatch(input -> hasOtherVersion(builder, input));
    }
    if (relinked) {
      builder.markChanged();
    }
    versions.put(address, relinked || old == null ? version : old.topologyVersion());
    List<Integer> inputs =
        view.inputs().stream()
            .map(input -> builder.linkInput(input, getPartitionId(input), getVersion(input)))
            .toList();
    builder.addView(
        new ViewEntry(
            address,
            ViewEntry.LOCAL,
            getVersion(address),
            parameters,
            inputs,
            view.sourceType(),
            gainedIds));
    ClusterSettings settings = current.map().getSettings();
    if (settings.schemas().get(settings.findTypeIndex(address.type())).pinned()) {
      pinnedViews.add(new PinnedView(address, partitionId, view.attributes()));
    }
  }

  private boolean hasOtherVersion(EditBuilder builder, ActorAddress input) {
    ViewEntry old = builder.findOldEntry(input);
    return old == null || old.topologyVersion() != getVersion(input);
  }

  /** Returns the ids of the sources that {@code view} gains in {@code partitionId}. */
  private List<String> planSources(ViewDefinition view, int partitionId) {
    Map<String, ActorAddress> oldViews = getUnlistedSources(view.sourceType());
    List<String> gainedIds = new ArrayList<>();
    for (String id : view.sourceIds()) {
      ActorAddress source = new ActorAddress(view.sourceType(), id);
      ActorAddress oldView = oldViews.remove(id);
      if (oldView == null) {
        diff.addActor(source, TopologyDiff.Kind.ADDED, "under " + view.address());
        getBuilder(partitionId).addActor(source, false);
        gainedIds.add(id);
        continue;
      }
      int oldPartitionId = Objects.requireNonNull(oldPartitionIds.get(oldView));
      if (oldPartitionId != partitionId) {
        planTransfer(source, oldPartitionId, partitionId);
      }
      if (!oldView.equals(view.address())) {
        diff.addActor(source, TopologyDiff.Kind.MOVED, "from " + oldView + " to " + view.address());
        gainedIds.add(id);
      } else if (oldPartitionId != partitionId) {
        diff.addActor(source, TopologyDiff.Kind.MOVED, "with " + oldView);
        gainedIds.add(id);
      }
    }
    return gainedIds;
  }

  private void planTransfer(ActorAddress address, int originId, int destinationId) {
    getBuilder(originId).addDeparture(address, destinationId);
    getBuilder(destinationId).addActor(address, true);
    transfers.add(new Transfer(originId, destinationId));
  }

  private void planRemovals(int partitionId, PartitionTopology topology) {
    for (ViewEntry view : topology.views()) {
      if (!view.isRemote() && !partitionIds.containsKey(view.address())) {
        diff.addActor(view.address(), TopologyDiff.Kind.REMOVED, "in " + getSiteName(partitionId));
        getBuilder(partitionId).addDeparture(view.address(), Departure.REMOVED);
      }
      for (ActorAddress source : view.listSources()) {
        if (getUnlistedSources(source.type()).containsKey(source.id())) {
          diff.addActor(source, TopologyDiff.Kind.REMOVED, "under " + view.address());
          getBuilder(partitionId).addDeparture(source, Departure.REMOVED);
        }
      }
    }
  }

  private boolean isSiteChanged(SiteMap site) {
    List<PinnedView> siteViews =
        pinnedViews.stream()
            .filter(view -> PartitionInfo.getSiteIndex(view.partitionId()) == site.getIndex())
            .toList();
    return site.partitions().stream().anyMatch(partition -> getBuilder(partition.id()).isChanged())
        || !site.withPartitions(site.partitions(), siteViews).equals(site);
  }

  private Map<String, ActorAddress> getUnlistedSources(String type) {
    return unlistedSources.computeIfAbsent(type, key -> new HashMap<>());
  }

  private long countUnlistedSources() {
    return unlistedSources.values().stream().mapToLong(Map::size).sum();
  }

  private EditBuilder getBuilder(int partitionId) {
    return Objects.requireNonNull(builders.get(partitionId));
  }

  private int getPartitionId(ActorAddress view) {
    return Objects.requireNonNull(partitionIds.get(view));
  }

  private long getVersion(ActorAddress view) {
    return Objects.requireNonNull(versions.get(view));
  }

  private String getSiteName(int partitionId) {
    return current.map().getHomeSite(partitionId).name();
  }

  private String describePartition(int partitionId) {
    return getSiteName(partitionId) + " (partition " + partitionId + ")";
  }
}
