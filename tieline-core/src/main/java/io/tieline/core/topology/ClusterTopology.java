package io.tieline.core.topology;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.core.partition.change.ChangeStatus;
import io.tieline.core.partition.change.PartitionTopology;
import io.tieline.core.partition.change.ViewEntry;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.cluster.SiteMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The topology of a cluster, as its partitions reported it between two changes.
 *
 * @param partitions by ascending partition id
 */
public record ClusterTopology(ClusterMap map, Map<Integer, Part> partitions) {
  /** {@code newestVersion} is the highest version among the partition's actors. */
  public record Part(ChangeStatus status, long newestVersion, PartitionTopology topology) {}

  /** Returns the views of each partition. They have no placement paths. */
  public Map<Integer, List<ViewDefinition>> listViews() {
    Map<Integer, List<ViewDefinition>> views = new TreeMap<>();
    partitions.forEach((partitionId, part) -> {
      List<ViewEntry> entries = part.topology().views();
      views.put(
          partitionId,
          entries.stream()
              .filter(entry -> !entry.isRemote())
              .map(entry -> {
                PinnedView pinned = map.findPinnedView(entry.address());
                return new ViewDefinition(
                    entry.address(),
                    map.getHomeSite(partitionId).name(),
                    List.of(),
                    entry.parameters(),
                    entry.sourceType(),
                    entry.sourceIds(),
                    entry.inputs().stream().map(input -> entries.get(input).address()).toList(),
                    pinned == null ? Map.of() : pinned.attributes());
              })
              .toList());
    });
    return views;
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

  /** Returns the partition of each view. */
  public Map<ActorAddress, Integer> locateViews() {
    Map<ActorAddress, Integer> partitionIds = new HashMap<>();
    partitions.forEach((partitionId, part) ->
        part.topology().views().stream()
            .filter(entry -> !entry.isRemote())
            .forEach(entry -> partitionIds.put(entry.address(), partitionId)));
    return partitionIds;
  }

  /** Returns the version of the next change. It and the one below it are unused in every site. */
  long getNextVersion() {
    return 2
        + Math.max(
            partitions.values().stream().mapToLong(part -> part.status().version()).max().orElse(0),
            map.getSites().stream().mapToLong(SiteMap::topologyVersion).max().orElse(0));
  }
}
