package io.tieline.engine.topology.planning;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.PartitionTopology;
import io.tieline.engine.partition.change.ViewEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;

/**
 * The actors that two partitions own, because a site's rollback has lost their move. Of each, the
 * copy under the lower topology version is obsolete.
 */
public final class DuplicateActors {
  private record Location(int partitionId, long topologyVersion) {
    Location selectNewer(Location other) {
      return other.topologyVersion > topologyVersion ? other : this;
    }
  }

  /** The topology without the obsolete copies. */
  public final ClusterTopology remainder;

  public final Map<Integer, List<ActorAddress>> obsoleteActorsByPartition = new TreeMap<>();
  final Set<ActorAddress> reducedViews = new HashSet<>();

  /** The view of each source that only an obsolete copy of that view has. Such a source moves. */
  final Map<ActorAddress, ActorAddress> viewsByMovingSource = new LinkedHashMap<>();

  /** The report intervals of the keys of {@link #viewsByMovingSource}. */
  final Map<ActorAddress, Integer> movingIntervalsS = new HashMap<>();

  private final Map<ActorAddress, Location> locations = new HashMap<>();

  /**
   * {@code isObsolete} selects copies, by actor and partition id, that lose whatever their version.
   */
  public DuplicateActors(ClusterTopology current, BiPredicate<ActorAddress, Integer> isObsolete) {
    forEachOwnedView(
        current,
        (id, view) -> addCopy(view.address(), id, view, isObsolete.test(view.address(), id)));
    forEachOwnedView(
        current,
        (id, view) -> {
          if (getPartitionId(view.address()) == id) {
            view.listSources()
                .forEach(source -> addCopy(source, id, view, isObsolete.test(source, id)));
          }
        });
    forEachOwnedView(
        current,
        (id, view) -> {
          List<ActorAddress> sources =
              view.listSources().stream().filter(source -> !hasOwner(source)).toList();
          for (ActorAddress source : sources) {
            addCopy(source, id, view, false);
            viewsByMovingSource.put(source, view.address());
          }
          SourceRelinker.recordIntervals(view.withSources(sources), movingIntervalsS);
        });
    remainder = current.mapTopologies(this::removeObsoleteActors);
  }

  private static void forEachOwnedView(
      ClusterTopology current, BiConsumer<Integer, ViewEntry> consumer) {
    current
        .partitions()
        .forEach((id, part) ->
            part.topology().views().stream()
                .filter(view -> !view.isRemote())
                .forEach(view -> consumer.accept(id, view)));
  }

  private void addCopy(ActorAddress actor, int partitionId, ViewEntry view, boolean obsolete) {
    locations.merge(
        actor,
        new Location(partitionId, obsolete ? -1 : view.topologyVersion()),
        Location::selectNewer);
  }

  public boolean hasOwner(ActorAddress actor) {
    return locations.containsKey(actor);
  }

  /** Returns the actors of {@code partitionId} that have an obsolete copy in another partition. */
  public List<ActorAddress> listKeptCopies(int partitionId) {
    return obsoleteActorsByPartition.values().stream()
        .flatMap(List::stream)
        .filter(actor -> getPartitionId(actor) == partitionId)
        .toList();
  }

  private PartitionTopology removeObsoleteActors(int partitionId, PartitionTopology topology) {
    List<ActorAddress> obsoleteActors = new ArrayList<>();
    obsoleteActorsByPartition.put(partitionId, obsoleteActors);
    List<ViewEntry> views = new ArrayList<>();
    for (ViewEntry view : topology.views()) {
      if (!view.isRemote() && getPartitionId(view.address()) != partitionId) {
        obsoleteActors.add(view.address());
        view.listSources().stream()
            .filter(source -> getPartitionId(source) != partitionId)
            .forEach(obsoleteActors::add);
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

  int getPartitionId(ActorAddress actor) {
    return Objects.requireNonNull(locations.get(actor)).partitionId();
  }
}
