package io.tieline.engine.topology.planning;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ReportIntervals;
import io.tieline.api.TopologyChanges.Link;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.partition.change.ViewEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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
    Map<ActorAddress, Integer> intervalsS = collectIntervals(graph, listedSources);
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
      views.add(
          replaceSources(
              view,
              view.sourceType(),
              ids,
              relinkIntervals(view, listedSources, linked, intervalsS)));
    }
    return sourcesByView.isEmpty() && (allowsUnknownSources || unknownSources.isEmpty())
        ? new Graph(views)
        : null;
  }

  private static Map<ActorAddress, Integer> collectIntervals(
      Graph graph, Set<ActorAddress> sources) {
    Map<ActorAddress, Integer> intervalsS = new HashMap<>();
    for (ViewDefinition view : graph.views()) {
      ReportIntervals intervals = ReportIntervals.fromParameters(view.parameters());
      if (!intervals.isEmpty()) {
        selectIds(view, sources)
            .forEach(id ->
                intervalsS.put(
                    new ActorAddress(view.sourceType(), id), intervals.findIntervalS(id)));
      }
    }
    return intervalsS;
  }

  /** Returns the parameters of {@code view}, which may list only some of its sources. */
  private static List<Long> relinkIntervals(
      ViewDefinition view,
      Set<ActorAddress> listedSources,
      List<ActorAddress> linkedSources,
      Map<ActorAddress, Integer> intervalsS) {
    if (intervalsS.isEmpty()) {
      return view.parameters();
    }
    return ReportIntervals.fromParameters(view.parameters())
        .withoutSources(selectIds(view, listedSources))
        .withSources(
            linkedSources.stream()
                .collect(
                    Collectors.toMap(
                        ActorAddress::id, source -> intervalsS.getOrDefault(source, 0))))
        .appendTo(ReportIntervals.getOwnParameters(view.parameters()));
  }

  private static List<String> selectIds(ViewDefinition view, Set<ActorAddress> sources) {
    return view.sourceIds().stream()
        .filter(id -> sources.contains(new ActorAddress(view.sourceType(), id)))
        .toList();
  }

  /** Records the report interval of each source of {@code view} in {@code intervalsS}. */
  public static void recordIntervals(ViewEntry view, Map<ActorAddress, Integer> intervalsS) {
    ReportIntervals intervals = ReportIntervals.fromParameters(view.parameters());
    view.listSources()
        .forEach(source -> intervalsS.put(source, intervals.findIntervalS(source.id())));
  }

  /**
   * Links each key of {@code viewsBySource}, which {@code graph} must lack, to its view, with its
   * report interval from {@code intervalsS}.
   */
  public static Graph addSources(
      Graph graph,
      Map<ActorAddress, ActorAddress> viewsBySource,
      Map<ActorAddress, Integer> intervalsS) {
    Map<ActorAddress, List<ActorAddress>> sourcesByView = new HashMap<>();
    viewsBySource.forEach(
        (source, view) -> sourcesByView.computeIfAbsent(view, _ -> new ArrayList<>()).add(source));
    List<ViewDefinition> views = new ArrayList<>();
    for (ViewDefinition view : graph.views()) {
      List<ActorAddress> sources = sourcesByView.getOrDefault(view.address(), List.of());
      if (sources.isEmpty()) {
        views.add(view);
        continue;
      }
      List<String> ids = new ArrayList<>(view.sourceIds());
      sources.forEach(source -> ids.add(source.id()));
      String type = sources.getFirst().type();
      // A restored view has the intervals of its added sources already.
      ViewDefinition linked = replaceSources(view, type, ids, view.parameters());
      views.add(
          replaceSources(
              view, type, ids, relinkIntervals(linked, Set.copyOf(sources), sources, intervalsS)));
    }
    return new Graph(views);
  }

  private static ViewDefinition replaceSources(
      ViewDefinition view, String sourceType, List<String> ids, List<Long> parameters) {
    return new ViewDefinition(
        view.address(),
        view.site(),
        view.placementPath(),
        parameters,
        sourceType,
        ids,
        view.inputs(),
        view.attributes());
  }
}
