package io.tieline.engine.partition.state;

import static io.tieline.engine.partition.state.SourceTable.FEED_LOST;
import static io.tieline.engine.partition.state.SourceTable.FEED_MASK;
import static io.tieline.engine.partition.state.SourceTable.REPORTING;
import static io.tieline.engine.partition.state.SourceTable.SILENT;
import static io.tieline.engine.partition.state.SourceTable.STATUS_MASK;

import io.tieline.engine.partition.feed.FeedStatus;
import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.engine.partition.feed.FeedTable.Feed;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.runtime.wire.WireReader;
import java.util.Arrays;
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
  private final StatusSweep sweep;
  int activeCount;

  // The entry that is being applied.
  private long entryCost;
  private boolean hasDeferredFeed;

  SourceStatuses(ActorGraph graph) {
    this.graph = graph;
    sources = graph.getSources();
    // Listeners belong to the graph that this one replaces.
    sources.heldListeners.clear();
    views = graph.getViews();
    sweep = sources.sweep;
    source = new SourceCursor(sources, graph.types);
  }

  /** Returns the status of a source whose current event just came from {@code feed}. */
  static long createActiveStatus(@Nullable Feed feed) {
    return feed == null
        ? 0
        : (long) feed.getId() << SourceTable.FEED_SHIFT | (feed.isLost() ? FEED_LOST : 0);
  }

  /** Returns the cost, in the units of {@link StatusSweep}, since the last call. */
  long takeCost() {
    long cost = entryCost;
    entryCost = 0;
    return cost;
  }

  void startEntry() {
    entryCost = 0;
    hasDeferredFeed = false;
  }

  /** Returns the number of sources with a pending timeout. */
  int getActiveCount() {
    return activeCount;
  }

  /** Rebuilds the count of active sources and the feeds' lists of sources. */
  void indexSources() {
    activeCount = 0;
    graph.getFeeds().members.clear(sources.getCount());
    for (int handle = 0; handle < sources.getCount(); handle++) {
      activeCount += SourceTable.hasPendingTimeout(sources.getMetadata(handle)) ? 1 : 0;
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
    activeCount -= SourceTable.hasPendingTimeout(oldMetadata) ? 1 : 0;
    if (SourceTable.hasPendingTimeout(metadata)) {
      activeCount++;
      if (((metadata ^ oldMetadata) & (SILENT | REPORTING)) != 0) {
        lowerViewDeadline(handle);
      }
    }
    int oldFeedId = SourceTable.extractFeedId(oldMetadata);
    int feedId = SourceTable.extractFeedId(metadata);
    graph.evaluator.hasFeedChanges |= ((metadata ^ oldMetadata) & (FEED_MASK | FEED_LOST)) != 0;
    if (feedId != oldFeedId) {
      views.feedCache.onFeedChanged(view, oldFeedId, feedId);
      // The move can remove the old feed.
      graph.observer.onFeedChanged(view, oldFeedId, feedId);
      graph.getFeeds().moveSource(handle, oldFeedId, feedId);
    }
    if (((metadata ^ oldMetadata) & FEED_LOST) != 0) {
      new SourceObservations(graph).updateFeedLoss(handle);
    }
  }

  /** Marks the sources whose silence timeout has passed at the owner time {@code timeMs}. */
  void markSilentSources(long timeMs, long version) {
    sweepViews(timeMs, version, Long.MAX_VALUE);
  }

  /** Like {@link #markSilentSources}, for the work that remains of the entry's slice. */
  void sweepSlice(long timeMs, long version) {
    sweepViews(timeMs, version, sweep.sliceCost);
  }

  private void sweepViews(long timeMs, long version, long maxCost) {
    long[] deadlinesMs = views.silenceDeadlinesMs;
    int view = 0;
    for (int viewCount = views.getCount(); view < viewCount; view++) {
      if (deadlinesMs[view] <= timeMs) {
        if (entryCost >= maxCost) {
          break;
        }
        IntArrayList handles = views.getNode(view).sources();
        entryCost += (long) StatusSweep.READ_COST * handles.size();
        long costAfterReads = entryCost;
        deadlinesMs[view] = scanSources(handles, timeMs, version);
        if (entryCost > costAfterReads) {
          // Otherwise one publication would scan the sources of all slices. Whether a scan is due
          // differs between replicas, so the cost must not depend on it.
          entryCost += (long) StatusSweep.RESCAN_COST * handles.size();
          graph.evaluator.repairExtremes(view);
        }
      }
    }
    sweep.endSlice(timeMs, view == views.getCount());
  }

  /** Brings the statuses of {@code handles} up to date, and returns their next deadline. */
  private long scanSources(IntArrayList handles, long timeMs, long version) {
    long nextDeadlineMs = Long.MAX_VALUE;
    int count = handles.size();
    for (int index = 0; index < count; index++) {
      int handle = handles.getInt(index);
      if (sweep.hasFeedChanges) {
        copyFeedStatus(handle, version);
      }
      long deadlineMs = getDeadlineMs(handle);
      if (deadlineMs <= timeMs) {
        boolean reporting = getReportDeadlineMs(handle) > timeMs;
        changeStatus(handle, REPORTING, SILENT | (reporting ? REPORTING : 0), version);
        deadlineMs = getDeadlineMs(handle);
      }
      nextDeadlineMs = Math.min(nextDeadlineMs, deadlineMs);
    }
    return nextDeadlineMs;
  }

  /** Makes a source unreachable if and only if its feed is lost. */
  private void copyFeedStatus(int handle, long version) {
    long metadata = sources.getMetadata(handle);
    Feed feed = graph.getFeeds().findFeed(SourceTable.extractFeedId(metadata));
    if (feed != null && feed.isLost() != ((metadata & FEED_LOST) != 0)) {
      if (!feed.isLost()) {
        markKnownZeroAmbiguous(handle);
      }
      changeStatus(handle, FEED_LOST, feed.isLost() ? FEED_LOST : 0, version);
    }
  }

  /** Returns when a source becomes silent, or else stops reporting, without a further event. */
  private long getDeadlineMs(int handle) {
    long metadata = sources.rows[handle * sources.stride + SourceTable.METADATA];
    if ((metadata & SILENT) == 0) {
      return sources.identities.getActivityMs(handle) + graph.getSilenceTimeoutMs(handle);
    }
    return (metadata & REPORTING) != 0 ? getReportDeadlineMs(handle) : Long.MAX_VALUE;
  }

  private long getReportDeadlineMs(int handle) {
    return Math.max(
        sources.getReportMs(handle) + graph.getSilenceTimeoutMs(handle),
        graph
            .getRecording()
            .getFreezes()
            .getTimeoutEndMs(handle, graph.getSilenceTimeoutMs(handle)));
  }

  /** Call this when a source is frozen. A known zero has announced its silence, which continues. */
  void pauseSilenceTimeout(int handle) {
    if (sweep.hasFormat5Rules) {
      long remainingMs =
          isKnownZero(handle) || !sources.isReporting(handle)
              ? 0
              : Math.max(0, getReportDeadlineMs(handle) - graph.getTimeMs());
      long undecidedMs =
          Math.max(remainingMs, new SourceObservations(graph).getUndecidedMs(handle));
      graph
          .getRecording()
          .getFreezes()
          .startFreeze(handle, graph.getWallClockMs(), remainingMs, undecidedMs);
      lowerViewDeadline(handle);
    }
  }

  /** Call this when a frozen source is released. */
  void resumeSilenceTimeout(int handle) {
    graph.getRecording().getFreezes().endFreeze(handle, graph.getTimeMs());
    lowerViewDeadline(handle);
  }

  private void lowerViewDeadline(int handle) {
    int view = sources.getView(handle);
    views.silenceDeadlinesMs[view] =
        Math.min(views.silenceDeadlinesMs[view], getDeadlineMs(handle));
  }

  /** Applies the records of a {@code EntryType.TICK} entry. */
  void applyFeedStatuses(WireReader input, long version) {
    while (input.hasRemaining()) {
      String key = input.readString();
      FeedStatus status = input.readEnum(FeedStatus.VALUES);
      long argument = input.readVarLong();
      String adopterKey = status == FeedStatus.ADOPTED ? input.readString() : "";
      if (status == FeedStatus.CLOSED_BEFORE_IMPORT) {
        graph.getFeeds().closedKeys.add(key);
        status = FeedStatus.CLOSED;
      }
      Feed feed = graph.getFeeds().findFeed(key);
      if (feed != null
          && feed.isLost()
          && (status == FeedStatus.MERGED || (status == FeedStatus.RESTORED && fitsSlice(feed)))) {
        for (int handle : graph.getFeeds().members.listSources(feed.getId())) {
          markKnownZeroAmbiguous(handle);
        }
      }
      if (status == FeedStatus.SLICE_COST) {
        sweep.sliceCost = argument;
      } else if (status == FeedStatus.STALLED) {
        graph.getRecording().extendGap(argument, graph.getWallClockMs(), graph.getSourceCount());
      } else if (status == FeedStatus.SOURCE_RULES) {
        sweep.hasFormat5Rules = true;
      } else if (feed != null && (status == FeedStatus.MERGED || status == FeedStatus.MERGED_V2)) {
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
  private void markKnownZeroAmbiguous(int handle) {
    if (isKnownZero(handle)) {
      sources.recordAmbiguousEvent(handle, graph.getTimeMs());
    }
  }

  private boolean fitsSlice(Feed feed) {
    return entryCost + (long) StatusSweep.CHANGE_COST * feed.getSourceCount() <= sweep.sliceCost;
  }

  /** Holds a source until its next current event. */
  void markNotCurrent(int handle, long version) {
    changeStatus(handle, 0, SourceTable.NOT_CURRENT, version);
  }

  /** Like {@link #markNotCurrent}, for a source that has just sent an event. */
  void markReporting(int handle, long version) {
    sources.identities.recordReport(handle, graph.getTimeMs());
    changeStatus(
        handle,
        SourceTable.STOPPED,
        SourceTable.NOT_CURRENT | (sources.isSilent(handle) ? REPORTING : 0),
        version);
  }

  /** Like {@link #markNotCurrent}, for a source that has given no sign of a later event. */
  void markUnconfirmed(int handle, long version) {
    changeStatus(handle, 0, getUnconfirmedFlags(handle), version);
  }

  long getUnconfirmedFlags(int handle) {
    return SourceTable.NOT_CURRENT | (isUndisputedKnownZero(handle) ? SourceTable.STOPPED : 0);
  }

  private boolean isUndisputedKnownZero(int handle) {
    return sweep.hasFormat5Rules
        && !sources.isNotCurrent(handle)
        && !(sources.isSilent(handle) && sources.isReporting(handle))
        && isKnownZero(handle);
  }

  private boolean isKnownZero(int handle) {
    return graph
        .types
        .getSourceType(sources.getTypeIndex(handle))
        .isKnownZero(source.moveTo(handle));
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
      loseFeed(transit, feed.getProofWallClockMs(), version);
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
      transferSources(transit, transit.getWriterKey(), false, version);
    }
  }

  /**
   * No value is live on the word of an instance that did not write it. That includes a known zero,
   * and the value of a source that reports only changes: the orphan may have had a later event.
   */
  private void adoptSources(Feed orphan, String adopterKey, long version) {
    transferSources(orphan, adopterKey, true, version);
  }

  /** Changes the sources of {@code feed} that are not frozen to the feed {@code key}. */
  private void transferSources(Feed feed, String key, boolean holdsSources, long version) {
    feed.releaseVersion = 0;
    for (int handle : graph.getFeeds().members.listSources(feed.getId())) {
      if ((sources.getMetadata(handle) & SourceTable.FROZEN) == 0) {
        changeStatus(
            handle,
            FEED_MASK | FEED_LOST,
            createActiveStatus(findOrAddFeed(key))
                | (holdsSources ? getUnconfirmedFlags(handle) : 0),
            version);
      }
    }
  }

  private void moveToSharedFeed(Feed feed, long version) {
    Feed successor = findOrAddFeed(FeedToken.appendSuffix(feed.getWriterKey(), "~shared"));
    long proofMs = feed.getProofWallClockMs();
    loseFeed(successor, proofMs, version);
    successor.setStatus(true, Math.min(successor.getProofWallClockMs(), proofMs));
    replaceFeedStatus(feed, createActiveStatus(successor), version);
  }

  /** In a full table, the result is {@link FeedTable#EVICTED_FEEDS}. */
  private Feed findOrAddFeed(String key) {
    Feed feed = graph.getFeeds().findOrAddFeed(key);
    return feed != null ? feed : graph.getFeeds().findOrAddEvictedFeeds(graph.getWallClockMs());
  }

  /** Unlike a logged loss, this changes all sources at once. */
  private void loseFeed(Feed feed, long proofWallClockMs, long version) {
    if (!feed.isLost()) {
      feed.setStatus(true, proofWallClockMs);
      graph.getFeeds().statusChangeCount++;
      replaceFeedStatus(feed, createActiveStatus(feed), version);
    }
  }

  private void applyFeedStatus(Feed feed, FeedStatus status, long proofWallClockMs, long version) {
    if (status == FeedStatus.RETIRED || (status == FeedStatus.CLOSED && feed.isLost())) {
      retireFeed(feed, version);
    } else if (status == FeedStatus.CLOSED) {
      replaceFeedStatus(feed, 0, version);
    } else if (feed.isLost() != (status == FeedStatus.LOST)) {
      feed.setStatus(status == FeedStatus.LOST, proofWallClockMs);
      graph.getFeeds().statusChangeCount++;
      if (fitsSlice(feed)) {
        replaceFeedStatus(feed, createActiveStatus(feed), version);
      } else if (!hasDeferredFeed) {
        hasDeferredFeed = true;
        sweep.hasFeedChanges = true;
        Arrays.fill(views.silenceDeadlinesMs, 0, views.getCount(), 0);
      }
    }
  }

  private void retireFeed(Feed feed, long version) {
    for (int handle : graph.getFeeds().members.listSources(feed.getId())) {
      changeStatus(handle, FEED_MASK | FEED_LOST, getEarlySilenceFlags(handle), version);
    }
  }

  /** A source that is made silent before its timeout still counts as reporting until then. */
  long getEarlySilenceFlags(int handle) {
    boolean reporting =
        sweep.hasFormat5Rules && sources.isReporting(handle) && !isUndisputedKnownZero(handle);
    return SILENT | (reporting ? REPORTING : 0);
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
    entryCost += StatusSweep.CHANGE_COST;
    long metadata = source.moveTo(handle).getMetadata();
    graph.evaluator.retractSource(handle, version);
    boolean hasListeners = !sources.heldListeners.isEmpty();
    boolean wasHeld = hasListeners && source.isHeld();
    setStatus(handle, (metadata & STATUS_MASK & ~clearedBits) | setBits);
    if (hasListeners && source.isHeld() != wasHeld) {
      sources.notifyHeldListeners(handle, !wasHeld);
    }
    sources.setVersion(handle, version);
    graph.evaluator.addSource(handle);
    graph.observer.onSourceChanged(handle);
  }
}
