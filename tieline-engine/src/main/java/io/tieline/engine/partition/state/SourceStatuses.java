package io.tieline.engine.partition.state;

import static io.tieline.engine.partition.state.SourceTable.FEED_LOST;
import static io.tieline.engine.partition.state.SourceTable.FEED_MASK;
import static io.tieline.engine.partition.state.SourceTable.REPORTING;
import static io.tieline.engine.partition.state.SourceTable.SILENT;
import static io.tieline.engine.partition.state.SourceTable.STATUS_MASK;

import io.tieline.engine.partition.state.FeedTable.Feed;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.runtime.wire.WireReader;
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
  /** Reading this many rows in order costs less than following and sorting one link of a list. */
  private static final int MAX_SCANNED_ROWS_PER_MEMBER = 16;

  private final ActorGraph graph;
  private final SourceTable sources;
  private final ViewTable views;
  private final SourceCursor source;
  private final long silentAfterMs;
  private int activeCount;

  SourceStatuses(ActorGraph graph) {
    this.graph = graph;
    sources = graph.getSources();
    // Listeners belong to the graph that this one replaces.
    sources.heldListeners.clear();
    views = graph.getViews();
    source = new SourceCursor(sources, graph.types);
    silentAfterMs = graph.getSettings().silentAfterMs();
  }

  /** Returns the status of a source whose current event just came from {@code feed}. */
  static long createActiveStatus(@Nullable Feed feed) {
    return feed == null
        ? 0
        : (long) feed.getId() << SourceTable.FEED_SHIFT | (feed.isLost() ? FEED_LOST : 0);
  }

  /** Returns the number of sources that are reporting. */
  int getActiveCount() {
    return activeCount;
  }

  /** Rebuilds the count of active sources and the feeds' lists of sources. */
  void indexSources() {
    activeCount = 0;
    graph.getFeeds().members.clear(sources.getCount());
    for (int handle = 0; handle < sources.getCount(); handle++) {
      activeCount += sources.isReporting(handle) ? 1 : 0;
      if (sources.getFeedId(handle) != FeedTable.NO_FEED) {
        graph.getFeeds().members.addSource(sources.getFeedId(handle), handle);
      }
    }
  }

  /** Replaces the status of a source that is retracted from its view. */
  void setStatus(int handle, long status) {
    int offset = handle * sources.stride;
    long oldMetadata = sources.rows[offset + SourceTable.METADATA];
    long metadata = oldMetadata & ~STATUS_MASK | status;
    int view = SourceTable.extractView(metadata);
    sources.rows[offset + SourceTable.METADATA] = metadata;
    activeCount -= SourceTable.hasReportingStatus(oldMetadata) ? 1 : 0;
    if (SourceTable.hasReportingStatus(metadata)) {
      activeCount++;
      if (((metadata ^ oldMetadata) & (SILENT | REPORTING)) != 0) {
        views.silenceDeadlinesMs[view] =
            Math.min(views.silenceDeadlinesMs[view], getDeadlineMs(handle));
      }
    }
    int oldFeedId = SourceTable.extractFeedId(oldMetadata);
    int feedId = SourceTable.extractFeedId(metadata);
    graph.evaluator.hasFeedChanges |= ((metadata ^ oldMetadata) & (FEED_MASK | FEED_LOST)) != 0;
    if (feedId != oldFeedId) {
      // The move can remove the old feed.
      graph.observer.onFeedChanged(view, oldFeedId, feedId);
      graph.getFeeds().moveSource(handle, oldFeedId, feedId);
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
      if (getDeadlineMs(handle) <= timeMs) {
        boolean reporting = sources.getReportMs(handle) + getTimeoutMs(handle) > timeMs;
        changeStatus(handle, REPORTING, SILENT | (reporting ? REPORTING : 0), version);
      }
      nextDeadlineMs = Math.min(nextDeadlineMs, getDeadlineMs(handle));
    }
    return nextDeadlineMs;
  }

  /** Returns when a source becomes silent, or else stops reporting, without a further event. */
  private long getDeadlineMs(int handle) {
    if (!sources.isSilent(handle)) {
      return sources.getActivityMs(handle) + getTimeoutMs(handle);
    }
    return sources.isReporting(handle)
        ? sources.getReportMs(handle) + getTimeoutMs(handle)
        : Long.MAX_VALUE;
  }

  private long getTimeoutMs(int handle) {
    return Math.max(silentAfterMs, graph.getExtendedTimeoutMs(handle));
  }

  /** Applies the records of a {@link EntryType#TICK} entry. */
  void applyFeedStatuses(WireReader input, long version) {
    while (input.hasRemaining()) {
      String key = input.readString();
      FeedStatus status = input.readEnum(FeedStatus.VALUES);
      long argument = input.readVarLong();
      String adopterKey = status == FeedStatus.ADOPTED ? input.readString() : "";
      Feed feed = graph.getFeeds().findFeed(key);
      if (feed != null
          && feed.isLost()
          && (status == FeedStatus.RESTORED || status == FeedStatus.MERGED)) {
        markKnownZerosAmbiguous(feed);
      }
      if (feed != null && (status == FeedStatus.MERGED || status == FeedStatus.MERGED_V2)) {
        mergeTransitFeed(feed, argument, version);
      } else if (feed != null && status == FeedStatus.JOIN_CONFIRMED) {
        feed.joinNumber = feed.joinNumber == argument ? 0 : feed.joinNumber;
      } else if (feed != null && status == FeedStatus.ADOPTED) {
        adoptSources(feed, adopterKey, version);
      } else if (feed != null && status == FeedStatus.SHARED_V3) {
        moveToSharedFeed(feed, version);
      } else if (feed != null) {
        applyFeedStatus(feed, status, argument, version);
      }
      Feed transit = graph.getFeeds().findTransitFeed(key);
      if (transit != null && (status == FeedStatus.RETIRED || status == FeedStatus.CLOSED)) {
        applyFeedStatus(transit, status, argument, version);
      }
    }
  }

  /** A feed that was lost may have demoted the events after a known zero to backfill. */
  private void markKnownZerosAmbiguous(Feed feed) {
    for (int handle : graph.getFeeds().members.listSources(feed.getId())) {
      if (graph
          .types
          .getSourceType(sources.getTypeIndex(handle))
          .isKnownZero(source.moveTo(handle))) {
        sources.recordAmbiguousEvent(handle, graph.getTimeMs());
      }
    }
  }

  /** Holds a source until its next current event. */
  void markNotCurrent(int handle, long version) {
    changeStatus(handle, 0, SourceTable.NOT_CURRENT, version);
  }

  /** Changes a frozen source to the transit feed of its feed. */
  void startTransit(int handle, long version) {
    FeedTable feeds = graph.getFeeds();
    Feed feed = feeds.findFeed(sources.getFeedId(handle));
    if (feed == null || feed.isTransitFeed() || feed.getKey().equals(FeedTable.EVICTED_FEEDS)) {
      return;
    }
    Feed transit = findOrAddFeed(FeedTable.getTransitKey(feed.getKey()));
    if (feed.isLost()) {
      applyFeedStatus(transit, FeedStatus.LOST, feed.getProofWallClockMs(), version);
    }
    changeStatus(handle, FEED_MASK | FEED_LOST, createActiveStatus(transit), version);
  }

  /**
   * Returns the status that a current event gives to a source. An event of its own feed does not
   * end its transit, because a later one that was refused may still be in flight.
   */
  long selectActiveStatus(int handle, long eventStatus) {
    Feed feed = graph.getFeeds().findFeed(sources.getFeedId(handle));
    Feed writer = graph.getFeeds().findFeed(SourceTable.extractFeedId(eventStatus));
    return feed != null
            && writer != null
            && feed != writer
            && feed.getWriterKey().equals(writer.getKey())
        ? createActiveStatus(feed)
        : eventStatus;
  }

  private void mergeTransitFeed(Feed transit, long releaseVersion, long version) {
    if (transit.releaseVersion == releaseVersion) {
      transferSources(transit, transit.getWriterKey(), 0, version);
    }
  }

  /**
   * No value is live on the word of an instance that did not write it. That includes a known zero,
   * and the value of a source that reports only changes: the orphan may have had a later event.
   */
  private void adoptSources(Feed orphan, String adopterKey, long version) {
    transferSources(orphan, adopterKey, SourceTable.NOT_CURRENT, version);
  }

  /** Changes the sources of {@code feed} that are not frozen to the feed {@code key}. */
  private void transferSources(Feed feed, String key, long addedFlags, long version) {
    feed.releaseVersion = 0;
    for (int handle : graph.getFeeds().members.listSources(feed.getId())) {
      if ((sources.getMetadata(handle) & SourceTable.FROZEN) == 0) {
        changeStatus(
            handle,
            FEED_MASK | FEED_LOST,
            createActiveStatus(findOrAddFeed(key)) | addedFlags,
            version);
      }
    }
  }

  private void moveToSharedFeed(Feed feed, long version) {
    Feed successor = findOrAddFeed(FeedToken.appendSuffix(feed.getWriterKey(), "~shared"));
    long proofMs = feed.getProofWallClockMs();
    applyFeedStatus(successor, FeedStatus.LOST, proofMs, version);
    successor.setStatus(true, Math.min(successor.getProofWallClockMs(), proofMs));
    replaceFeedStatus(feed, createActiveStatus(successor), version);
  }

  /** In a full table, the result is {@link FeedTable#EVICTED_FEEDS}. */
  private Feed findOrAddFeed(String key) {
    Feed feed = graph.getFeeds().findOrAddFeed(key);
    return feed != null ? feed : graph.getFeeds().findOrAddEvictedFeeds(graph.getWallClockMs());
  }

  private void applyFeedStatus(Feed feed, FeedStatus status, long proofWallClockMs, long version) {
    if (status == FeedStatus.RETIRED || status == FeedStatus.CLOSED) {
      replaceFeedStatus(feed, status == FeedStatus.RETIRED || feed.isLost() ? SILENT : 0, version);
    } else if (feed.isLost() != (status == FeedStatus.LOST)) {
      feed.setStatus(status == FeedStatus.LOST, proofWallClockMs);
      graph.getFeeds().statusChangeCount++;
      replaceFeedStatus(feed, createActiveStatus(feed), version);
    }
  }

  /**
   * Returns the feed, which is added if it is new. A full table evicts a lost feed for it. Returns
   * null if the table is full of confirmed feeds.
   */
  @Nullable Feed admitFeed(String key, long version) {
    FeedTable feeds = graph.getFeeds();
    Feed feed = feeds.findOrAddWriter(key);
    Feed evicted = feed == null ? feeds.findEvictionCandidate() : null;
    if (evicted == null) {
      return feed;
    }
    Feed successor = feeds.findOrAddEvictedFeeds(evicted.getProofWallClockMs());
    replaceFeedStatus(evicted, createActiveStatus(successor), version);
    return feeds.findOrAddWriter(key);
  }

  /** Changes the feed's sources in the order of their handles. */
  private void replaceFeedStatus(Feed feed, long status, long version) {
    if (feed.getSourceCount() == 0) {
      return;
    }
    if (feed.getSourceCount() < sources.getCount() / MAX_SCANNED_ROWS_PER_MEMBER) {
      for (int handle : graph.getFeeds().members.listSources(feed.getId())) {
        changeStatus(handle, FEED_MASK | FEED_LOST, status, version);
      }
      return;
    }
    for (int handle = 0; handle < sources.getCount(); handle++) {
      if (sources.getFeedId(handle) == feed.getId()) {
        changeStatus(handle, FEED_MASK | FEED_LOST, status, version);
      }
    }
  }

  private void changeStatus(int handle, long clearedBits, long setBits, long version) {
    long metadata = source.moveTo(handle).getMetadata();
    graph.evaluator.retractSource(source, version);
    boolean wasHeld = source.isHeld();
    setStatus(handle, (metadata & STATUS_MASK & ~clearedBits) | setBits);
    if (source.isHeld() != wasHeld) {
      sources.notifyHeldListeners(handle, !wasHeld);
    }
    source.setVersion(version);
    graph.evaluator.addSource(source);
    graph.observer.onSourceChanged(handle);
  }
}
