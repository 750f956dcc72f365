package io.tieline.engine.topology.planning;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.partition.change.ViewEntry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The present sources that a planner has not yet found in the target. Those of a view that keeps
 * its partition and its list of sources are left out, so that a small change hashes few ids.
 */
final class UnlistedSources {
  private final Set<ActorAddress> unchangedViews = new HashSet<>();
  private final Map<String, Map<String, ActorAddress>> viewsByType = new HashMap<>();
  private boolean hasDuplicates;

  /** {@code partitionIds} has the target's partitions. */
  UnlistedSources(ClusterTopology current, Graph target, Map<ActorAddress, Integer> partitionIds) {
    Set<ActorAddress> ownedViews = new HashSet<>();
    Map<ActorAddress, ViewDefinition> targetViews = new HashMap<>();
    target.views().forEach(view -> targetViews.put(view.address(), view));
    current
        .partitions()
        .forEach((partitionId, part) -> {
          for (ViewEntry view : part.topology().views()) {

            hasDuplicates |= !view.isRemote() && !ownedViews.add(view.address());
            ViewDefinition targetView = targetViews.get(view.address());
            if (!view.isRemote()
                && targetView != null
                && partitionId.equals(partitionIds.get(view.address()))
                && view.sourceType().equals(targetView.sourceType())
                && view.sourceIds().equals(targetView.sourceIds())) {
              unchangedViews.add(view.address());
            } else {
              Map<String, ActorAddress> views = getViews(view.sourceType());
              view.sourceIds()
                  .forEach(id -> hasDuplicates |= views.put(id, view.address()) != null);
            }
          }
        });
  }

  /** Returns whether the planner would meet {@link DuplicateActors}. */
  boolean hasDuplicates() {
    return hasDuplicates;
  }

  boolean isUnchanged(ActorAddress view) {
    return unchangedViews.contains(view);
  }

  /** Returns the present view of each source by id. The planner removes those that it finds. */
  Map<String, ActorAddress> getViews(String sourceType) {
    return viewsByType.computeIfAbsent(sourceType, key -> new HashMap<>());
  }

  long countUnlisted() {
    return viewsByType.values().stream().mapToLong(Map::size).sum();
  }
}
