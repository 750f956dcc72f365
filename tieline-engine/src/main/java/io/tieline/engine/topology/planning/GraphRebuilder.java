package io.tieline.engine.topology.planning;

import io.tieline.api.ActorAddress;
import io.tieline.api.Application;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.AcceptedSettings;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Lets the application correct a graph that unites the links of two histories. Such a graph can
 * reach a source over two paths, or over none.
 */
final class GraphRebuilder {
  private GraphRebuilder() {}

  /**
   * Returns {@code merged} with the application's links, and places the views that it adds in
   * {@code partitionIds}. No view moves. None is removed either, since it may have a rule. The
   * application alone defines a view of {@code merged} that has no partition, or omits it.
   */
  static Graph rebuildGraph(Graph merged, ClusterMap map, Map<ActorAddress, Integer> partitionIds) {
    ClusterSettings settings = map.getSettings();
    Application application = findApplication(settings);
    Map<ActorAddress, ViewDefinition> views = new LinkedHashMap<>();
    application
        .rebuildGraph(
            merged, map.listSiteNames(), AcceptedSettings.omitRefusedKeys(application, settings))
        .views()
        .forEach(view -> views.put(view.address(), view));
    Set<ActorAddress> rebuiltViews = Set.copyOf(views.keySet());
    for (ViewDefinition view : merged.views()) {
      if (!partitionIds.containsKey(view.address())) {
        continue;
      }
      ViewDefinition rebuilt = views.get(view.address());
      List<ActorAddress> inputs = new ArrayList<>(rebuilt == null ? List.of() : rebuilt.inputs());
      view.inputs().stream()
          .filter(input -> !rebuiltViews.contains(input) && partitionIds.containsKey(input))
          .forEach(inputs::add);
      views.put(
          view.address(),
          new ViewDefinition(
              view.address(),
              view.site(),
              view.placementPath(),
              view.parameters(),
              view.sourceType(),
              view.sourceIds(),
              inputs,
              rebuilt == null ? view.attributes() : rebuilt.attributes()));
    }
    for (ViewDefinition view : views.values()) {
      partitionIds.computeIfAbsent(
          view.address(),
          _ -> Objects.requireNonNull(map.findSite(view.site())).partitions().getFirst().id());
    }
    return new Graph(
        views.values().stream()
            .sorted(Comparator.comparingInt(view -> settings.findTypeIndex(view.address().type())))
            .toList());
  }

  private static Application findApplication(ClusterSettings settings) {
    try {
      return Application.find(settings.application());
    } catch (IllegalArgumentException exception) {
      throw new AdminException(
          "waiting for a node to merge conflicting topology changes: " + exception.getMessage());
    }
  }
}
