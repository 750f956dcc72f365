package io.tieline.core.partition.state;

import static io.tieline.core.partition.state.SourceTable.FEED_LOST;
import static io.tieline.core.partition.state.SourceTable.SILENT;
import static io.tieline.core.partition.state.SourceTable.STATUS_MASK;

import io.tieline.core.partition.state.FeedTable.Feed;
import java.util.BitSet;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the status of each source: whether it is silent, its feed, and whether that is lost.
 *
 * <p>An event costs silence detection one store, its time. Each view has a lower bound on the time
 * at which one of its sources becomes silent. Only when that passes are its sources read, to mark
 * the silent ones and renew the bound. Sources that report every 2 s, with a timeout of 6 s, are
 * thus read once in 4 s.
 */
final class SourceStatuses {
  private final ActorGraph graph;
  private final SourceTable sources;
  private final ViewTable views;
  private final SourceCursor source;
  private final long silentAfterMs;
  private int activeCount;

  SourceStatuses(ActorGraph graph) {
    this.graph = graph;
    sources = graph.getSources();
    views = graph.getViews();
    source = new SourceCursor(sources, graph.types);
    silentAfterMs = graph.getSettings().silentAfterMs();
  }

  /** Returns the status of a source whose newest event just came from {@code feed}. */
  static long createActiveStatus(@Nullable Feed feed) {
    return feed == null
        ? 0
        : (long) feed.getId() << SourceTable.FEED_SHIFT | (feed.isLost() ? FEED_LOST : 0);
  }

  /** Returns the number of sources that are not silent. */
  int getActiveCount() {
    return activeCount;
  }

  void countActiveSources() {
    activeCount = 0;
    for (int handle = 0; handle < sources.getCount(); handle++) {
      activeCount += sources.isSilent(handle) ? 0 : 1;
    }
  }

  /** Replaces the status of a source that is retracted from its view. */
  void setStatus(int handle, long status) {
    int offset = handle * sources.stride;
    long oldMetadata = sources.rows[offset + SourceTable.METADATA];
    long metadata = oldMetadata & ~STATUS_MASK | status;
    int view = SourceTable.extractView(metadata);
    sources.rows[offset + SourceTable.METADATA] = metadata;
    graph.getFeeds().addReferences(SourceTable.extractFeedId(metadata), 1);
    graph.getFeeds().addReferences(SourceTable.extractFeedId(oldMetadata), -1);
    if ((metadata & ~oldMetadata & SILENT) != 0) {
      activeCount--;
    } else if ((oldMetadata & ~metadata & SILENT) != 0) {
      activeCount++;
      long deadlineMs = sources.rows[offset + SourceTable.ACTIVITY_MS] + silentAfterMs;
      views.silenceDeadlinesMs[view] = Math.min(views.silenceDeadlinesMs[view], deadlineMs);
    }
    int oldFeedId = SourceTable.extractProofFeedId(oldMetadata);
    int feedId = SourceTable.extractProofFeedId(metadata);
    if (feedId != oldFeedId) {
      graph.observer.onFeedChanged(view, oldFeedId, feedId);
    }
  }

  /** Marks the sources whose silence timeout has passed at the owner time {@code timeMs}. */
  void markSilentSources(long timeMs, long version) {
    long[] deadlinesMs = views.silenceDeadlinesMs;
    for (int view = 0; view < views.getCount(); view++) {
      if (deadlinesMs[view] <= timeMs) {
        deadlinesMs[view] = scanSources(views.getNode(view).sources(), timeMs, version);
      }
    }
  }

  /** Marks the silent sources among {@code handles}, and returns the next deadline. */
  private long scanSources(IntArrayList handles, long timeMs, long version) {
    long nextDeadlineMs = Long.MAX_VALUE;
    for (int index = 0; index < handles.size(); index++) {
      int handle = handles.getInt(index);
      if (sources.isSilent(handle)) {
        continue;
      }
      long deadlineMs =
          sources.rows[handle * sources.stride + SourceTable.ACTIVITY_MS] + silentAfterMs;
      if (deadlineMs <= timeMs) {
        toggleFlag(handle, SILENT, version);
      } else {
        nextDeadlineMs = Math.min(nextDeadlineMs, deadlineMs);
      }
    }
    return nextDeadlineMs;
  }

  /** Updates the sources of the feeds that were lost or restored, in one pass over all sources. */
  void toggleFeeds(BitSet feedIds, long version) {
    for (int handle = 0; handle < sources.getCount(); handle++) {
      if (feedIds.get(sources.getFeedId(handle))) {
        toggleFlag(handle, FEED_LOST, version);
      }
    }
  }

  private void toggleFlag(int handle, long flag, long version) {
    long metadata = source.moveTo(handle).getMetadata();
    int view = SourceTable.extractView(metadata);
    if (!graph.evaluator.isSuspended()) {
      graph.evaluator.markDirty(view, version);
      graph.evaluator.selectView(view);
      graph.evaluator.retractSource(source);
    }
    setStatus(handle, (metadata ^ flag) & STATUS_MASK);
    source.setVersion(version);
    if (!graph.evaluator.isSuspended()) {
      graph.evaluator.addSource(source);
    }
    graph.observer.onSourceChanged(handle);
  }
}
