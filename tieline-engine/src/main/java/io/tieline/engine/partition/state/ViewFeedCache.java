package io.tieline.engine.partition.state;

import io.tieline.engine.partition.feed.FeedTable;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The ids of the feeds of each view's sources. An edit of the views keeps the entries, so that the
 * owner of the edited graph reads only the sources of the views that changed. The cache is derived
 * from the sources' metadata, and is not stored.
 */
final class ViewFeedCache {
  private final BitSet scratch = new BitSet();

  /** By view, in ascending order; null if unknown. */
  private int[] @Nullable [] feedIdsByView = new int[0][];

  /** {@code handles} are the sources of {@code view}. */
  int[] getFeedIds(int view, IntArrayList handles, SourceTable sources) {
    int[] feedIds = findFeedIds(view);
    if (feedIds == null) {
      scratch.clear();
      for (int index = 0, count = handles.size(); index < count; index++) {
        scratch.set(sources.getFeedId(handles.getInt(index)));
      }
      scratch.clear(FeedTable.NO_FEED);
      feedIds = scratch.stream().toArray();
      putFeedIds(view, feedIds);
    }
    return feedIds;
  }

  void onFeedChanged(int view, int oldFeedId, int feedId) {
    int[] feedIds = findFeedIds(view);
    if (feedIds != null
        && (oldFeedId != FeedTable.NO_FEED || Arrays.binarySearch(feedIds, feedId) < 0)) {
      invalidateView(view);
    }
  }

  void invalidateView(int view) {
    if (view < feedIdsByView.length) {
      feedIdsByView[view] = null;
    }
  }

  /** {@code newViews} has the new index of each view of {@code former}, or -1. */
  void continueFrom(ViewFeedCache former, int[] newViews) {
    for (int oldView = 0; oldView < newViews.length; oldView++) {
      int[] feedIds = former.findFeedIds(oldView);
      if (feedIds != null && newViews[oldView] >= 0) {
        putFeedIds(newViews[oldView], feedIds);
      }
    }
  }

  private int @Nullable [] findFeedIds(int view) {
    return view < feedIdsByView.length ? feedIdsByView[view] : null;
  }

  private void putFeedIds(int view, int[] feedIds) {
    if (view >= feedIdsByView.length) {
      feedIdsByView = Arrays.copyOf(feedIdsByView, 2 * view + 1);
    }
    feedIdsByView[view] = feedIds;
  }
}
