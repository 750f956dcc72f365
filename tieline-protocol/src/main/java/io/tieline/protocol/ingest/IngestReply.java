package io.tieline.protocol.ingest;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of an {@link IngestRequest}.
 *
 * @param results an {@link EventResult} ordinal per event; never {@link EventResult#MOVED}
 * @param feedToken for the feed's next request; null for backfill and without a feed
 */
public record IngestReply(byte[] results, @Nullable FeedToken feedToken) {
  private static final EventResult[] RESULTS = EventResult.values();

  public EventResult getResult(int eventIndex) {
    return RESULTS[results[eventIndex]];
  }
}
