package io.tieline.engine.topology.planning;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.TopologyChanges.Link;
import io.tieline.api.ViewDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Changes the links of sources in a graph whose views all remain. */
public final class SourceRelinker {
  private SourceRelinker() {}

  /**
   * Returns null if a link needs a view that {@code graph} lacks, takes a view's last source, or
   * meets {@link DuplicateActors}.
   *
   * @param allowsUnknownSources false if a source that {@code graph} lacks may exist elsewhere,
   *     which then makes the result null too
   */
  static @Nullable Graph relinkSources(
      Graph graph, List<Link> links, boolean allowsUnknownSources) {
    Set<ActorAddress> unknownSources = new HashSet<>();
    Map<ActorAddress, List<ActorAddress>> sourcesByView = new HashMap<>();
    for (Link link : links) {
      unknownSources.add(link.source());
      ActorAddress view = link.view();
      if (view != null) {
        sourcesByView.computeIfAbsent(view, _ -> new ArrayList<>()).add(link.source());
      }
    }
    Set<ActorAddress> listedSources = Set.copyOf(unknownSources);
    Set<ActorAddress> addresses = new HashSet<>();
    List<ViewDefinition> views = new ArrayList<>();
    for (ViewDefinition view : graph.views()) {
      List<String> ids = new ArrayList<>(view.sourceIds());
      ids.removeIf(id -> unknownSources.remove(new ActorAddress(view.sourceType(), id)));
      if (!addresses.add(view.address())
          || ids.stream()
              .anyMatch(id -> listedSources.contains(new ActorAddress(view.sourceType(), id)))) {
        return null;
      }
      List<ActorAddress> linked = sourcesByView.getOrDefault(view.address(), List.of());
      sourcesByView.remove(view.address());
      linked.forEach(source -> ids.add(source.id()));
      if (ids.isEmpty() != view.sourceIds().isEmpty()
          || linked.stream().anyMatch(source -> !source.type().equals(view.sourceType()))) {
        return null;
      }
      views.add(replaceSources(view, view.sourceType(), ids));
    }
    return sourcesByView.isEmpty() && (allowsUnknownSources || unknownSources.isEmpty())
        ? new Graph(views)
        : null;
  }

  /** Links each key of {@code viewsBySource}, which {@code graph} must lack, to its view. */
  public static Graph addSources(Graph graph, Map<ActorAddress, ActorAddress> viewsBySource) {
    Map<ActorAddress, List<ActorAddress>> sourcesByView = new HashMap<>();
    viewsBySource.forEach(
        (source, view) -> sourcesByView.computeIfAbsent(view, _ -> new ArrayList<>()).add(source));
    List<ViewDefinition> views = new ArrayList<>();
    for (ViewDefinition view : graph.views()) {
      List<ActorAddress> sources = sourcesByView.getOrDefault(view.address(), List.of());
      List<String> ids = new ArrayList<>(view.sourceIds());
      sources.forEach(source -> ids.add(source.id()));
      views.add(sources.isEmpty() ? view : replaceSources(view, sources.getFirst().type(), ids));
    }
    return new Graph(views);
  }

  private static ViewDefinition replaceSources(
      ViewDefinition view, String sourceType, List<String> ids) {
    return new ViewDefinition(
        view.address(),
        view.site(),
        view.placementPath(),
        view.parameters(),
        sourceType,
        ids,
        view.inputs(),
        view.attributes());
  }
}
