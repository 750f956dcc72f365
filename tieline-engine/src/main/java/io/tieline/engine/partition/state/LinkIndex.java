package io.tieline.engine.partition.state;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;

/**
 * What publishing needs of each {@link ViewNode}, in flat arrays that stay in the cache. Immutable:
 * a topology change builds a new one.
 */
final class LinkIndex {
  /** Views with the same parents share one array. */
  private final int[][] parentsByView;

  private final int[] allParents;
  private final BitSet remoteViews = new BitSet();
  private final boolean[] viewsWithViewInputs;

  LinkIndex(ViewTable views) {
    parentsByView = new int[views.getCount()][];
    viewsWithViewInputs = new boolean[views.getCount()];
    Map<IntArrayList, int[]> sharedArrays = new HashMap<>();
    for (int view = 0; view < views.getCount(); view++) {
      ViewNode node = views.getNode(view);
      parentsByView[view] = sharedArrays.computeIfAbsent(node.parents(), IntArrayList::toIntArray);
      remoteViews.set(view, node.isRemote());
      viewsWithViewInputs[view] = !node.inputs().isEmpty();
    }
    allParents = IntStream.range(0, views.getCount()).filter(this::hasViewInputs).toArray();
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
