package io.tieline.engine.catalog.placement;

import io.tieline.api.ActorAddress;
import io.tieline.api.ViewDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides the views of a running partition. Partitions do not store placement paths, so a view is
 * kept with the narrowest view of the partition that links it.
 */
public final class SplitPlanner {
  private SplitPlanner() {}

  /**
   * Returns up to {@code partCount} parts of about equal weight. The first part, which should stay,
   * has the view with the most inputs.
   *
   * @param views each after those of its inputs that are in the list
   */
  public static List<List<ActorAddress>> splitViews(List<ViewDefinition> views, int partCount) {
    Map<ActorAddress, ViewDefinition> narrowestParents = new HashMap<>();
    for (ViewDefinition view : views) {
      view.inputs()
          .forEach(input ->
              narrowestParents.merge(
                  input,
                  view,
                  (old, next) -> next.inputs().size() < old.inputs().size() ? next : old));
    }
    Map<ActorAddress, List<String>> paths = new HashMap<>();
    List<ViewDefinition> viewsWithPaths = new ArrayList<>();
    for (ViewDefinition view : views.reversed()) {
      ViewDefinition parent = narrowestParents.get(view.address());
      List<String> path =
          new ArrayList<>(
              parent == null ? List.of() : paths.getOrDefault(parent.address(), List.of()));
      path.add(view.address().toString());
      paths.put(view.address(), path);
      viewsWithPaths.add(
          new ViewDefinition(
              view.address(),
              view.site(),
              path,
              view.parameters(),
              view.sourceType(),
              view.sourceIds(),
              view.inputs(),
              view.attributes()));
    }
    return new ViewPartitioner(viewsWithPaths)
        .cutViews(Math.min(partCount, views.size())).stream()
            .sorted(
                Comparator.comparingInt(
                    part -> -part.stream().mapToInt(view -> view.inputs().size()).max().orElse(0)))
            .map(part -> part.stream().map(ViewDefinition::address).toList())
            .toList();
  }
}
