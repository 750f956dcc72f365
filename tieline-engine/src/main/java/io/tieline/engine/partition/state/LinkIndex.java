package io.tieline.engine.partition.state;

import java.util.BitSet;

/**
 * What publishing needs of each {@link ViewNode}, in flat arrays that stay in the cache. Immutable:
 * a topology change builds a new one.
 */
final class LinkIndex {
  private final int[] firstLinks;
  private final int[] parents;
  private final BitSet remoteViews = new BitSet();
  private final BitSet viewsWithViewInputs = new BitSet();

  LinkIndex(ViewTable views) {
    firstLinks = new int[views.getCount() + 1];
    for (int view = 0; view < views.getCount(); view++) {
      ViewNode node = views.getNode(view);
      firstLinks[view + 1] = firstLinks[view] + node.parents().size();
      remoteViews.set(view, node.isRemote());
      viewsWithViewInputs.set(view, !node.inputs().isEmpty());
    }
    parents = new int[firstLinks[views.getCount()]];
    for (int view = 0; view < views.getCount(); view++) {
      int[] viewParents = views.getNode(view).parents().toIntArray();
      System.arraycopy(viewParents, 0, parents, firstLinks[view], viewParents.length);
    }
  }

  /** The links to the parents of {@code view} end where those of the next view start. */
  int getFirstLink(int view) {
    return firstLinks[view];
  }

  int getParent(int link) {
    return parents[link];
  }

  boolean isRemote(int view) {
    return remoteViews.get(view);
  }

  boolean hasViewInputs(int view) {
    return viewsWithViewInputs.get(view);
  }
}
