package io.tieline.engine.topology.planning;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.TopologyChanges;
import io.tieline.api.ViewDefinition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Applies changes to a sample of the graph; see {@link TopologyChanges.Grouping}. A view that the
 * changes do not name stands for others that were not read, so the result counts only if it leaves
 * the links of each such view as they are.
 */
final class SampledGraphs {
  private SampledGraphs() {}

  /** Returns null if only the whole graph can show the result of {@code changes}. */
  static @Nullable Graph applyChanges(
      Graph sample, TopologyChanges changes, Set<ActorAddress> namedViews) {
    Graph target;
    try {
      target = changes.applyTo(sample);
    } catch (IllegalArgumentException refusal) {
      // The sample may lack what the changes refer to. If not, the whole graph refuses them too.
      return null;
    }
    Map<ActorAddress, ViewDefinition> presentViews = indexViews(sample);
    // A view that seems to be added may exist, and one that seems to be removed have other inputs.
    if (!presentViews.keySet().equals(indexViews(target).keySet())
        || !collectUnnamedParents(sample, namedViews)
            .equals(collectUnnamedParents(target, namedViews))) {
      return null;
    }
    return new Graph(
        target.views().stream().map(view -> keepUnsampledSite(view, presentViews)).toList());
  }

  private static Map<ActorAddress, ViewDefinition> indexViews(Graph graph) {
    return graph.views().stream()
        .collect(
            Collectors.toMap(ViewDefinition::address, Function.identity(), (first, _) -> first));
  }

  /** Returns the parents of each view that has sources and is not one of {@code namedViews}. */
  private static Map<ActorAddress, Set<ActorAddress>> collectUnnamedParents(
      Graph graph, Set<ActorAddress> namedViews) {
    Map<ActorAddress, Set<ActorAddress>> parentsByView = new HashMap<>();
    for (ViewDefinition view : graph.views()) {
      if (!view.sourceIds().isEmpty() && !namedViews.contains(view.address())) {
        parentsByView.put(view.address(), new HashSet<>());
      }
      view.inputs().stream()
          .map(parentsByView::get)
          .filter(Objects::nonNull)
          .forEach(parents -> parents.add(view.address()));
    }
    return parentsByView;
  }

  /**
   * A view stays in its site while it has an input there. If the sample has none of those inputs,
   * the changes take none away.
   */
  private static ViewDefinition keepUnsampledSite(
      ViewDefinition view, Map<ActorAddress, ViewDefinition> presentViews) {
    ViewDefinition present = Objects.requireNonNull(presentViews.get(view.address()));
    return !view.sourceIds().isEmpty()
            || present.inputs().stream()
                .map(presentViews::get)
                .anyMatch(input -> input != null && input.site().equals(present.site()))
        ? view
        : new ViewDefinition(
            view.address(),
            present.site(),
            view.placementPath(),
            view.parameters(),
            view.sourceType(),
            view.sourceIds(),
            view.inputs(),
            view.attributes());
  }
}
