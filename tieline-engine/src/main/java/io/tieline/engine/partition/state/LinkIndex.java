package io.tieline.engine.partition.state;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** What publishing needs of each {@link ViewNode}, in flat arrays that stay in the cache. */
final class LinkIndex {
  private final BitSet remoteViews = new BitSet();
  private final BitSet parentViews = new BitSet();

  /** Views with the same parents share one array, unless an edit has relinked one of them. */
  private int[][] parentsByView = {};

  private boolean[] viewsWithViewInputs = {};
  private int[] allParents = {};
  private int @Nullable [] order;

  /** Copies the links of {@code changedViews}, which must include every new view. */
  void updateViews(ViewTable views, BitSet changedViews) {
    if (views.getCount() > parentsByView.length) {
      parentsByView = Arrays.copyOf(parentsByView, views.getCount());
      viewsWithViewInputs = Arrays.copyOf(viewsWithViewInputs, views.getCount());
    }
    Map<IntArrayList, int[]> sharedArrays = new HashMap<>();
    for (int view = changedViews.nextSetBit(0);
        view >= 0;
        view = changedViews.nextSetBit(view + 1)) {
      ViewNode node = views.getNode(view);
      parentsByView[view] = sharedArrays.computeIfAbsent(node.parents(), IntArrayList::toIntArray);
      remoteViews.set(view, node.isRemote());
      viewsWithViewInputs[view] = !node.inputs().isEmpty();
      parentViews.set(view, viewsWithViewInputs[view]);
    }
    allParents = parentViews.stream().toArray();
    order = null;
  }

  /** Implements {@link ViewTable#getOrder}. */
  int[] getOrder(ViewTable views) {
    if (order == null) {
      IntArrayList ordered = new IntArrayList(views.getCount(), IntArrayList.DEFAULT_NULL_VALUE);
      boolean[] visited = new boolean[views.getCount()];
      for (int view = 0; view < visited.length; view++) {
        if (!visited[view] && !(isRemote(view) && views.getNode(view).isFree())) {
          addAfterInputs(views, view, visited, ordered);
        }
      }
      order = ordered.toIntArray();
    }
    return order;
  }

  private void addAfterInputs(ViewTable views, int view, boolean[] visited, IntArrayList ordered) {
    visited[view] = true;
    if (hasViewInputs(view)) {
      IntArrayList inputs = views.getNode(view).inputs();
      for (int index = 0; index < inputs.size(); index++) {
        if (!visited[inputs.getInt(index)]) {
          addAfterInputs(views, inputs.getInt(index), visited, ordered);
        }
      }
    }
    ordered.addInt(view);
  }

  int[] getParents(int view) {
    return parentsByView[view];
  }

  int[] getAllParents() {
    return allParents;
  }

  boolean isRemote(int view) {
    return remoteViews.get(view);
  }

  boolean hasViewInputs(int view) {
    return viewsWithViewInputs[view];
  }
}
