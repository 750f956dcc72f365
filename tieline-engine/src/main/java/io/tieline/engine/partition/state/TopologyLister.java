package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.TopologyQuery;
import io.tieline.engine.partition.change.ViewEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Describes the views of a partition to the planner of a topology change. */
public final class TopologyLister {
  /** Describing a view takes as long as this many sources. */
  public static final int VIEW_WEIGHT = 8;

  private TopologyLister() {}

  /**
   * Lists the views from {@code firstPosition} of {@link ViewTable#getOrder} on, until they have
   * {@code maxWeight} ids and links.
   */
  public static List<ViewEntry> listViews(
      ActorGraph graph, TopologyQuery query, int firstPosition, int maxWeight) {
    List<ViewEntry> entries = new ArrayList<>();
    int weight = 0;
    int[] order = graph.getViews().getOrder();
    int[] positions = new int[graph.getViews().getCount()];
    for (int position = 0; position < order.length; position++) {
      positions[order[position]] = position;
    }
    for (int position = firstPosition; position < order.length && weight < maxWeight; position++) {
      int view = order[position];
      ViewNode node = graph.getViews().getNode(view);
      int sourceCount = Math.min(node.sources().size(), query.getMaxSourceCount(node.address()));
      List<Integer> inputs = node.inputs().intStream().mapToObj(input -> positions[input]).toList();
      entries.add(createEntry(graph, view, inputs, node.sources().subList(0, sourceCount)));
      weight += VIEW_WEIGHT + sourceCount + node.inputs().size();
    }
    return entries;
  }

  /**
   * Lists the views and remote inputs among {@code actors} and the views above any of {@code
   * actors}, with the links between those. A view lists its sources among {@code actors} and one
   * more if it has any, which shows that no change of {@code actors} leaves it empty.
   */
  public static List<ViewEntry> listAncestors(ActorGraph graph, List<ActorAddress> actors) {
    ViewTable views = graph.getViews();
    TreeMap<Integer, List<Integer>> handlesByView =
        new TreeMap<>(
            Comparator.<Integer>comparingInt(views::getTypeIndex).thenComparingInt(view -> view));
    for (ActorAddress actor : actors) {
      int view = views.findView(actor);
      int handle = view >= 0 ? -1 : graph.findHandle(actor);
      if (view >= 0) {
        handlesByView.putIfAbsent(view, new ArrayList<>());
      } else if (handle >= 0) {
        handlesByView
            .computeIfAbsent(graph.getSources().getView(handle), _ -> new ArrayList<>())
            .add(handle);
      }
    }
    List<ViewEntry> entries = new ArrayList<>();
    Map<Integer, List<Integer>> inputsByView = new HashMap<>();
    // A parent has a higher type index than its inputs.
    for (var entry = handlesByView.pollFirstEntry();
        entry != null;
        entry = handlesByView.pollFirstEntry()) {
      int view = entry.getKey();
      List<Integer> handles = entry.getValue();
      Set<Integer> listedHandles = new HashSet<>(handles);
      views.getNode(view).sources().stream()
          .filter(handle -> !listedHandles.contains(handle))
          .findFirst()
          .ifPresent(handles::add);
      views
          .getNode(view)
          .parents()
          .forEachInt(parent -> {
            handlesByView.putIfAbsent(parent, new ArrayList<>());
            inputsByView.computeIfAbsent(parent, _ -> new ArrayList<>()).add(entries.size());
          });
      entries.add(createEntry(graph, view, inputsByView.getOrDefault(view, List.of()), handles));
    }
    return entries;
  }

  private static ViewEntry createEntry(
      ActorGraph graph, int view, List<Integer> inputs, List<Integer> handles) {
    ViewTable views = graph.getViews();
    ViewNode node = views.getNode(view);
    return new ViewEntry(
        node.address(),
        node.remotePartitionId(),
        views.topologyVersions[view],
        ViewEntry.trimParameters(views.listParameters(view)),
        List.copyOf(inputs),
        node.sources().isEmpty() ? "" : graph.getSourceAddress(node.sources().getInt(0)).type(),
        handles.stream().map(graph.getSources()::getId).toList());
  }
}
