package io.tieline.engine.partition.state;

import io.tieline.api.ActorSchema;
import io.tieline.api.Input;
import io.tieline.engine.partition.feed.FeedTable.Feed;
import io.tieline.engine.recording.FeedLosses;

/** What the graph proves about a source, and as of which Unix time, for the event log. */
public record SourceObservations(ActorGraph graph) {
  /** Shows what the source's newest event says, whatever has happened since. */
  public Input readAsLive(int handle) {
    return readSource(handle, SourceRow.LIVE);
  }

  /** Shows the source as it is, except for the loss of its feed. */
  Input readAsReachable(int handle) {
    return readSource(handle, graph.getSources().getMetadata(handle) & ~SourceTable.FEED_LOST);
  }

  private SourceRow readSource(int handle, long metadata) {
    SourceTable sources = graph.getSources();
    return new SourceRow(
        sources.rows,
        handle * sources.stride,
        sources.stride - SourceTable.FIRST_FIELD,
        graph.types.getSourceType(sources.getTypeIndex(handle)),
        metadata);
  }

  /**
   * Returns since when the partition and the source's own feed could deliver each of its events.
   */
  public long getObservedSinceMs(int handle) {
    ViewNode parent = graph.getViews().getNode(graph.getSources().getView(handle));
    return Math.max(
        graph.getRecording().getLastGapEndMs(parent.address()),
        graph.getRecording().getFeedLosses().getEndMs(handle));
  }

  /** Returns whether the source's silence may still be that of its feed, partition or move. */
  public boolean isSilenceUndecided(int handle) {
    return graph.getSources().isUnreachable(handle) || getUndecidedMs(handle) > 0;
  }

  /** Returns for how long {@link #isSilenceUndecided} holds for a reachable source. */
  long getUndecidedMs(int handle) {
    long endMs = getObservedSinceMs(handle) + graph.getSilenceTimeoutMs(handle);
    long decisionMs =
        graph.getRecording().getFreezes().getDecisionMs(handle, graph.getSilenceTimeoutMs(handle));
    return Math.max(endMs - graph.getWallClockMs(), decisionMs - graph.getTimeMs());
  }

  /** Returns the time from which a source that is behind a lost feed counts as unknown here. */
  public long getLossMs(int handle) {
    FeedLosses losses = graph.getRecording().getFeedLosses();
    return losses.getStartMs(handle) != 0 && losses.getEndMs(handle) == 0
        ? losses.getStartMs(handle)
        : getFeedProofMs(handle);
  }

  private long getFeedProofMs(int handle) {
    Feed feed = graph.getFeeds().findFeed(graph.getSources().getFeedId(handle));
    long proofMs = feed == null ? 0 : feed.getProofWallClockMs();
    if (proofMs == 0 && feed != null && feed.isTransitFeed()) {
      // The proof did not arrive with the source, whose feed was not lost at the freeze.
      proofMs = graph.getRecording().getFreezes().getStartMs(handle);
    }
    return proofMs == 0 ? graph.getWallClockMs() : Math.min(proofMs, graph.getWallClockMs());
  }

  /** Call this when a source may have become unreachable, or reachable. */
  void updateFeedLoss(int handle) {
    if (!graph.getSources().sweep.hasFormat5Rules) {
      return;
    }
    FeedLosses losses = graph.getRecording().getFeedLosses();
    long startMs = losses.getStartMs(handle);
    long endMs = losses.getEndMs(handle);
    boolean continues = startMs != 0 && endMs == 0;
    if (graph.getSources().isUnreachable(handle) && !continues) {
      losses.setLoss(handle, Math.max(getFeedProofMs(handle), endMs), 0);
    } else if (!graph.getSources().isUnreachable(handle) && continues) {
      losses.setLoss(handle, startMs, graph.getWallClockMs());
    }
    if (graph.getSources().isUnreachable(handle) && graph.getSources().isFrozen(handle)) {
      // The loss can end before the owner may log a transition of the source.
      graph.getRecording().startUnknownTime(handle, getUnknownStartMs(handle));
    }
  }

  /** Returns the time from which a period of an unreachable source is unknown. */
  public long getUnknownStartMs(int handle) {
    return Math.max(getLossMs(handle), getObservedSinceMs(handle));
  }

  /** Returns the time of the source's last event, as {@link #getEventMs} has dated it. */
  public long getLastEventMs(int handle) {
    SourceTable sources = graph.getSources();
    long arrivalMs = getLastArrivalMs(handle);
    long lagMs = sources.getClockLagMs(handle);
    return sources.getActivityMs(handle) >= sources.getReportMs(handle)
            && lagMs <= graph.getSilenceTimeoutMs(handle)
            && sources.identities.getShownTimestampMs(handle) <= arrivalMs
        ? arrivalMs - lagMs
        : arrivalMs;
  }

  private long getLastArrivalMs(int handle) {
    SourceTable sources = graph.getSources();
    return convertToUnixMs(Math.max(sources.getActivityMs(handle), sources.getReportMs(handle)));
  }

  /**
   * Returns the time of a shown event that has just been applied: its own, if that is trustworthy,
   * and otherwise that of its arrival.
   *
   * <p>A time within the silence timeout is trusted, as it is for a current event. An earlier one
   * must not precede the source's last current event by more. It must also be a {@code measured_ms}
   * unless the event starts a condition, because a clock that has stopped during an outage makes
   * the first event after it look delayed.
   */
  long getEventMs(int handle, long timestampMs, long measuredMs, boolean starts) {
    long nowMs = graph.getWallClockMs();
    boolean attested = measuredMs != ActorSchema.NULL;
    long ownMs = attested ? measuredMs : timestampMs;
    long referenceMs =
        attested || starts ? convertToUnixMs(graph.getSources().getActivityMs(handle)) : nowMs;
    return ownMs >= referenceMs - graph.getSilenceTimeoutMs(handle)
        ? Math.min(ownMs, nowMs)
        : nowMs;
  }

  /** An owner time of 0 stands for the present. */
  private long convertToUnixMs(long timeMs) {
    return graph.getWallClockMs() - (timeMs == 0 ? 0 : Math.max(0, graph.getTimeMs() - timeMs));
  }
}
