package io.tieline.engine.topology.reconciliation;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.protocol.cluster.ClusterSettings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Adds the missing parents of the views of a merged graph. A view that has a parent of a type gets
 * no other one of that type, so that it counts once.
 */
final class ParentLinker {
  private final ClusterSettings settings;
  private final Map<ActorAddress, ViewDefinition> views = new LinkedHashMap<>();
  private final Set<Map.Entry<ActorAddress, String>> parentTypes = new HashSet<>();
  private final Map<ActorAddress, List<ActorAddress>> addedInputs = new HashMap<>();
  private final Map<ActorAddress, List<Long>> parametersByView = new HashMap<>();

  /** By input, in descending priority: the parents of one type that it had at one time. */
  private final Map<ActorAddress, List<List<ActorAddress>>> candidates = new HashMap<>();

  ParentLinker(ClusterSettings settings, Collection<ViewDefinition> mergedViews) {
    this.settings = settings;
    for (ViewDefinition view : mergedViews) {
      views.put(view.address(), view);
      view.inputs().forEach(input -> parentTypes.add(Map.entry(input, view.address().type())));
    }
  }

  /** {@code links} must be of one history. They have a lower priority than earlier candidates. */
  void addCandidates(Stream<SiteLink> links) {
    links
        .distinct()
        .collect(
            Collectors.groupingBy(
                link -> Map.entry(link.input(), link.parent().type()),
                LinkedHashMap::new,
                Collectors.mapping(SiteLink::parent, Collectors.toList())))
        .forEach((key, parents) ->
            candidates.computeIfAbsent(key.getKey(), _ -> new ArrayList<>()).add(parents));
  }

  /** Records the parameters for views that are added again. The first entry of a view counts. */
  void addParameters(List<ViewEntry> entries) {
    entries.stream()
        .filter(entry -> !entry.isRemote())
        .forEach(entry -> parametersByView.putIfAbsent(entry.address(), entry.parameters()));
  }

  /** A parent that a change has removed is added again, unless another candidate still exists. */
  Graph createGraph() {
    List<ViewDefinition> queue = new ArrayList<>(views.values());
    for (int index = 0; index < queue.size(); index++) {
      ViewDefinition input = queue.get(index);
      List<List<ActorAddress>> groups = candidates.getOrDefault(input.address(), List.of());
      for (List<ActorAddress> parents : groups) {
        linkParents(input, parents.stream().filter(views::containsKey).toList(), queue);
      }
      groups.forEach(parents -> linkParents(input, parents, queue));
    }
    return new Graph(
        queue.stream()
            .sorted(Comparator.comparingInt(view -> settings.findTypeIndex(view.address().type())))
            .map(this::addInputs)
            .toList());
  }

  private void linkParents(
      ViewDefinition input, List<ActorAddress> parents, List<ViewDefinition> queue) {
    if (parents.isEmpty()
        || !parentTypes.add(Map.entry(input.address(), parents.getFirst().type()))) {
      return;
    }
    for (ActorAddress parent : parents) {
      if (!views.containsKey(parent)) {
        List<Long> parameters = parametersByView.getOrDefault(parent, List.of());
        queue.add(
            new ViewDefinition(
                parent, input.site(), List.of(), parameters, "", List.of(), List.of(), Map.of()));
        views.put(parent, queue.getLast());
      }
      addedInputs.computeIfAbsent(parent, _ -> new ArrayList<>()).add(input.address());
    }
  }

  private ViewDefinition addInputs(ViewDefinition view) {
    return new ViewDefinition(
        view.address(),
        view.site(),
        view.placementPath(),
        view.parameters(),
        view.sourceType(),
        view.sourceIds(),
        Stream.concat(
                view.inputs().stream(),
                addedInputs.getOrDefault(view.address(), List.of()).stream())
            .toList(),
        view.attributes());
  }
}
