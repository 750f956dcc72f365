package io.tieline.engine.topology;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.PartitionTopology;
import io.tieline.engine.partition.change.ViewEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The actors that two partitions own, because a site's rollback has lost their move. Of each, the
 * copy under the lower topology version is obsolete.
 */
final class DuplicateActors {
  private record Location(int partitionId, long topologyVersion) {
    Location selectNewer(Location other) {
      return other.topologyVersion > topologyVersion ? other : this;
    }
  }

  /** The topology without the obsolete copies. */
  final ClusterTopology remainder;

  final Map<Integer, List<ActorAddress>> obsoleteActorsByPartition = new TreeMap<>();
  final Set<ActorAddress> reducedViews = new HashSet<>();
  private final Map<ActorAddress, Location> locations = new HashMap<>();

  DuplicateActors(ClusterTopology current) {
    current
        .partitions()
        .forEach((id, part) -> {
          for (ViewEntry view : part.topology().views()) {
            if (!view.isRemote()) {
              Location location = new Location(id, view.topologyVersion());
              locations.merge(view.address(), location, Location::selectNewer);
              view.listSources()
                  .forEach(source -> locations.merge(source, location, Location::selectNewer));
            }
          }
        });
    remainder = current.mapTopologies(this::removeObsoleteActors);
  }

  private PartitionTopology removeObsoleteActors(int partitionId, PartitionTopology topology) {
    List<ActorAddress> obsoleteActors = new ArrayList<>();
    obsoleteActorsByPartition.put(partitionId, obsoleteActors);
    List<ViewEntry> views = new ArrayList<>();
    for (ViewEntry view : topology.views()) {
      if (!view.isRemote() && getPartitionId(view.address()) != partitionId) {
        obsoleteActors.add(view.address());
        obsoleteActors.addAll(view.listSources());
        views.add(
            new ViewEntry(
                view.address(),
                getPartitionId(view.address()),
                view.topologyVersion(),
                List.of(),
                List.of(),
                "",
                List.of()));
        continue;
      }
      List<String> ids = new ArrayList<>();
      for (ActorAddress source : view.listSources()) {
        if (getPartitionId(source) == partitionId) {
          ids.add(source.id());
        } else {
          obsoleteActors.add(source);
          reducedViews.add(view.address());
        }
      }
      views.add(
          new ViewEntry(
              view.address(),
              view.remotePartitionId(),
              view.topologyVersion(),
              view.parameters(),
              view.inputs(),
              view.sourceType(),
              ids));
    }
    return topology.withViews(
        views,
        topology.siteLinks().stream()
            .filter(link -> getPartitionId(link.input()) == partitionId)
            .toList());
  }

  private int getPartitionId(ActorAddress actor) {
    return Objects.requireNonNull(locations.get(actor)).partitionId();
  }
}
