package io.tieline.protocol.ingest;

import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Checks events that have waited long for a look-up. Their source may have been removed and added
 * again meanwhile.
 */
@FunctionalInterface
public interface DelayedEventFilter {
  /**
   * Runs on the router's loop. The source's events wait for the result.
   *
   * @param firstTag the tag of the first waiting event
   * @param siteIndex the site in which the source was found
   * @param resultHandler takes, once and on that loop, a test for the tags that get {@link
   *     EventResult#UNKNOWN_SOURCE}
   */
  void checkEvents(long firstTag, int siteIndex, Consumer<LongPredicate> resultHandler);
}
