package io.tieline.protocol.ingest;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of an {@link IngestRequest}.
 *
 * @param results an {@link EventResult} ordinal per event; never {@link EventResult#MOVED} or
 *     {@link EventResult#SAVED_NOT_SHOWN}
 * @param notShownCount how many saved events were not backfill, and did not become the newest
 * @param feedToken for the feed's next request; null for backfill and without a feed
 * @param stopMessage why a partition of the events is stopped; empty if none is
 */
public record IngestReply(
    byte[] results, int notShownCount, @Nullable FeedToken feedToken, String stopMessage) {
  private static final EventResult[] RESULTS = EventResult.values();

  public EventResult getResult(int eventIndex) {
    return RESULTS[results[eventIndex]];
  }
}
