package io.tieline.core.topology;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.core.catalog.placement.PlacementLimits;
import io.tieline.protocol.cluster.ClusterMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Chooses the partition of each view of a target graph.
 *
 * <p>An existing view stays where it is, unless the graph names another site for it and none of its
 * inputs is left in its present site. Any other view joins the smallest partition among those that
 * hold its closest relatives by placement path.
 */
final class ViewPlacer {
  private final ClusterMap map;
  private final Map<ActorAddress, Integer> partitionIds = new HashMap<>();
  private final Map<Integer, Long> sourceCounts = new HashMap<>();

  /** By a site followed by a prefix of a placement path. */
  private final Map<List<String>, Set<Integer>> partitionsByPrefix = new HashMap<>();

  private ViewPlacer(ClusterTopology current) {
    map = current.map();
    for (int partitionId : current.partitions().keySet()) {
      addPrefix(List.of(map.getHomeSite(partitionId).name()), partitionId);
    }
  }

  static Map<ActorAddress, Integer> placeViews(ClusterTopology current, Graph target) {
    ViewPlacer placer = new ViewPlacer(current);
    Map<ActorAddress, Integer> oldPartitionIds = current.locateViews();
    Map<ActorAddress, String> sites = new HashMap<>();
    List<ViewDefinition> unplaced = new ArrayList<>();
    for (ViewDefinition view : target.views()) {
      Integer partitionId = oldPartitionIds.get(view.address());
      String oldSite = partitionId == null ? "" : current.map().getHomeSite(partitionId).name();
      boolean keepsSite =
          view.site().equals(oldSite)
              || (view.sourceIds().isEmpty()
                  && view.inputs().stream().anyMatch(input -> oldSite.equals(sites.get(input))));
      if (partitionId != null && keepsSite) {
        sites.put(view.address(), oldSite);
        placer.assignView(view, partitionId);
      } else {
        sites.put(view.address(), view.site());
        unplaced.add(view);
      }
    }
    unplaced.forEach(view -> placer.assignView(view, placer.selectPartition(view)));
    return placer.partitionIds;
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
    throw new IllegalArgumentException(
        "view " + view.address() + " is in the site " + view.site() + ", which has no partition");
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
