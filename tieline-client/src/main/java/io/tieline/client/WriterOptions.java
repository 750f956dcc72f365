package io.tieline.client;

import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.ResultListener;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link EventWriter} writes.
 *
 * @param type the source type, such as {@code meter}
 * @param feed the feed's name, which only one process may use at a time; {@link
 *     FeedToken#UNNAMED_FEED}; or empty for no feed
 * @param manualFeed whether the feed confirms only up to {@link EventWriter#advanceFeed}
 * @param backfill whether the events yield to current ones and do not hold back the feed
 * @param listener gets the result of each {@code write} on the client's thread and must not block;
 *     without one, the first failure of each kind is logged
 */
public record WriterOptions(
    String type,
    String feed,
    boolean manualFeed,
    boolean backfill,
    @Nullable ResultListener listener) {
  public WriterOptions {
    if (!feed.isEmpty() || manualFeed) {
      FeedToken.checkFeedName(feed);
    }
  }

  /** Returns the options of a writer that is an unnamed feed, which retires when it closes. */
  public static WriterOptions forType(String type) {
    return new WriterOptions(type, FeedToken.UNNAMED_FEED, false, false, null);
  }

  /** Names the feed of a gateway that writes each current event as soon as it has it. */
  public WriterOptions withFeed(String feed) {
    return new WriterOptions(type, feed, false, backfill, listener);
  }

  /** Names the feed of a gateway whose events wait in a queue before they are written. */
  public WriterOptions withManualFeed(String feed) {
    return new WriterOptions(type, feed, true, backfill, listener);
  }

  /** For events from no running gateway, such as a file's. Only silence reveals their end. */
  public WriterOptions withoutFeed() {
    return withFeed("");
  }

  public WriterOptions withBackfill(boolean backfill) {
    return new WriterOptions(type, feed, manualFeed, backfill, listener);
  }

  public WriterOptions withListener(ResultListener listener) {
    return new WriterOptions(type, feed, manualFeed, backfill, listener);
  }
}
