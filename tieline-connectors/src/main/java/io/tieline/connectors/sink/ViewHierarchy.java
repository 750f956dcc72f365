package io.tieline.connectors.sink;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.ViewPage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The containment of views, for browsing. It differs from their links: a region links transformers,
 * but contains the substations that link the same ones. Immutable.
 */
final class ViewHierarchy {
  private final Map<ActorAddress, Set<ActorAddress>> children = new HashMap<>();
  private final Map<ActorAddress, Set<ActorAddress>> parents = new HashMap<>();

  /** Omits the views that have none of {@code types}, which are in ascending order. */
  ViewHierarchy(List<ViewPage.Entry> links, List<String> types) {
    Map<ActorAddress, Set<ActorAddress>> inputsByView = new HashMap<>();
    Map<ActorAddress, Set<ActorAddress>> viewsByInput = new HashMap<>();
    for (ViewPage.Entry link : links) {
      for (ActorAddress view : link.parents()) {
        if (types.contains(view.type())) {
          addMember(inputsByView, view, link.view());
          addMember(viewsByInput, link.view(), view);
        }
      }
    }
    inputsByView.forEach((view, inputs) -> {
      Set<ActorAddress> groups =
          inputs.stream()
              .flatMap(input -> viewsByInput.getOrDefault(input, Set.of()).stream())
              .filter(group -> types.indexOf(group.type()) < types.indexOf(view.type()))
              .distinct()
              .filter(group -> inputs.containsAll(inputsByView.getOrDefault(group, Set.of())))
              .collect(Collectors.toSet());
      for (ActorAddress input : inputs) {
        ActorAddress child =
            viewsByInput.getOrDefault(input, Set.of()).stream()
                .filter(groups::contains)
                .min(Comparator.comparingInt(group -> types.indexOf(group.type())))
                .orElse(input);
        addMember(children, view, child);
        addMember(parents, child, view);
      }
    });
  }

  Set<ActorAddress> getChildren(ActorAddress view) {
    return children.getOrDefault(view, Set.of());
  }

  Set<ActorAddress> getParents(ActorAddress view) {
    return parents.getOrDefault(view, Set.of());
  }

  private static void addMember(
      Map<ActorAddress, Set<ActorAddress>> sets, ActorAddress key, ActorAddress member) {
    sets.computeIfAbsent(key, ignored -> new HashSet<>()).add(member);
  }
}
