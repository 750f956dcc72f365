package io.tieline.engine.topology.planning;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.partition.change.PartitionTopology;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Chooses the site of each view of a target graph and, in a reachable site, its partition.
 *
 * <p>An existing view stays where it is, unless the graph names another site for it and none of its
 * inputs is left in its present site. Any other view joins the smallest partition among those that
 * hold its closest relatives by placement path.
 */
final class ViewPlacer {
  private final ClusterMap map;
  private final Map<ActorAddress, Integer> partitionIds = new HashMap<>();
  private final Map<ActorAddress, Integer> siteIndexes = new HashMap<>();
  private final Map<Integer, Long> sourceCounts = new HashMap<>();

  /** By a site followed by a prefix of a placement path. */
  private final Map<List<String>, Set<Integer>> partitionsByPrefix = new HashMap<>();

  ViewPlacer(ClusterTopology current, Graph target) {
    map = current.map();
    for (int partitionId : current.partitions().keySet()) {
      addPrefix(List.of(map.getHomeSite(partitionId).name()), partitionId);
      // The target has only the sources that were read.
      PartitionTopology topology = current.getTopology(partitionId);
      sourceCounts.put(
          partitionId,
          topology.sourceCount()
              - topology.views().stream().mapToLong(view -> view.sourceIds().size()).sum());
    }
    Map<ActorAddress, Integer> oldPartitionIds = locateUnreachableViews(current);
    oldPartitionIds.putAll(current.locateViews());
    List<ViewDefinition> unplaced = new ArrayList<>();
    for (ViewDefinition view : target.views()) {
      int namedSite = Objects.requireNonNull(map.findSite(view.site())).getIndex();
      Integer partitionId = oldPartitionIds.get(view.address());
      boolean keepsSite =
          partitionId != null
              && keepsSite(view, namedSite, PartitionInfo.getSiteIndex(partitionId));
      int siteIndex =
          partitionId != null && keepsSite ? PartitionInfo.getSiteIndex(partitionId) : namedSite;
      siteIndexes.put(view.address(), siteIndex);
      if (current.unreachableSites().contains(siteIndex)) {
        continue;
      }
      if (partitionId != null && keepsSite) {
        assignView(view, partitionId);
      } else {
        unplaced.add(view);
      }
    }
    unplaced.forEach(view -> assignView(view, selectPartition(view)));
  }

  /** Returns the partition of each view in a reachable site. */
  Map<ActorAddress, Integer> getPartitionIds() {
    return partitionIds;
  }

  int getSiteIndex(ActorAddress view) {
    return Objects.requireNonNull(siteIndexes.get(view));
  }

  private boolean keepsSite(ViewDefinition view, int namedSite, int oldSite) {
    return namedSite == oldSite
        || (view.sourceIds().isEmpty()
            && view.inputs().stream().anyMatch(input -> getSiteIndex(input) == oldSite));
  }

  /** Returns the last known partition of those views that are pinned or linked. */
  private static Map<ActorAddress, Integer> locateUnreachableViews(ClusterTopology current) {
    Map<ActorAddress, Integer> locations = new HashMap<>();
    current
        .listUnreachableInputs()
        .forEach(input -> locations.put(input.address(), input.remotePartitionId()));
    current.unreachableSites().stream()
        .flatMap(index -> current.map().getSites().get(index).pinnedViews().stream())
        .forEach(view -> locations.put(view.address(), view.partitionId()));
    return locations;
  }

  private void assignView(ViewDefinition view, int partitionId) {
    partitionIds.put(view.address(), partitionId);
    sourceCounts.merge(partitionId, (long) view.sourceIds().size(), Long::sum);
    for (int length = 1; length <= view.placementPath().size(); length++) {
      addPrefix(createPrefix(map.getHomeSite(partitionId).name(), view, length), partitionId);
    }
  }

  private int selectPartition(ViewDefinition view) {
    for (int length = view.placementPath().size(); length >= 0; length--) {
      Optional<Integer> smallest =
          partitionsByPrefix
              .getOrDefault(createPrefix(view.site(), view, length), Set.of())
              .stream()
              .min(Comparator.comparingLong(this::getSourceCount));
      if (smallest.isPresent()
          && (length == 0
              || view.sourceIds().isEmpty()
              || getSourceCount(smallest.get()) + view.sourceIds().size()
                  <= PlacementLimits.DEFAULT.maxSourceCount())) {
        return smallest.get();
      }
    }
    throw new IllegalStateException("site " + view.site() + " has no partition");
  }

  private long getSourceCount(int partitionId) {
    return sourceCounts.getOrDefault(partitionId, 0L);
  }

  private void addPrefix(List<String> prefix, int partitionId) {
    partitionsByPrefix.computeIfAbsent(prefix, key -> new TreeSet<>()).add(partitionId);
  }

  private static List<String> createPrefix(String site, ViewDefinition view, int length) {
    return Stream.concat(Stream.of(site), view.placementPath().stream().limit(length)).toList();
  }
}
