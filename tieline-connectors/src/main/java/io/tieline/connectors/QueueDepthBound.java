package io.tieline.connectors;

import java.util.ArrayDeque;
import java.util.OptionalLong;

/**
 * An upper bound on the depth of a session's queue at an MQTT broker, which drops messages from a
 * full queue without notice.
 *
 * <p>The broker gets a mark after every acknowledgement that the source sent before it. From then
 * until it gets the next mark, the queue holds at most the messages that arrive before that next
 * mark, minus those acknowledged ones.
 *
 * <p>Some brokers drop the oldest message, so a burst behind a mark can displace a message before
 * it. A mark is therefore <i>verified</i> only by one that was published after its return.
 */
final class QueueDepthBound {
  /** A mark that returns after this many later ones were published is ignored. */
  private static final int MAX_PENDING_MARK_COUNT = 1_024;

  private record Publication(long mark, long acknowledgedCount, OptionalLong returnedMark) {}

  private final ArrayDeque<Publication> publications = new ArrayDeque<>();
  private OptionalLong returnedMark = OptionalLong.empty();
  private long receivedCount;

  /** The messages of earlier connections. The broker sends the unacknowledged ones again. */
  private long formerConnectionsCount;

  /** The messages that were acknowledged before the last returned mark was published. */
  private long dequeuedCount;

  void startConnection() {
    formerConnectionsCount = receivedCount;
  }

  /** Records any message, also a mark, and returns the bound. */
  long recordMessage() {
    receivedCount++;
    return getDepth();
  }

  long getDepth() {
    return receivedCount - dequeuedCount;
  }

  /** {@code acknowledgedCount} is that of the current connection, before {@code mark} is sent. */
  void recordPublication(long mark, long acknowledgedCount) {
    if (publications.size() == MAX_PENDING_MARK_COUNT) {
      publications.remove();
    }
    publications.add(
        new Publication(mark, formerConnectionsCount + acknowledgedCount, returnedMark));
  }

  /** Records the return of {@code mark}, and returns the earlier mark that this verifies. */
  OptionalLong recordReturn(long mark) {
    while (!publications.isEmpty() && publications.element().mark() < mark) {
      publications.remove();
    }
    if (publications.isEmpty() || publications.element().mark() != mark) {
      return OptionalLong.empty();
    }
    Publication publication = publications.remove();
    dequeuedCount = publication.acknowledgedCount();
    returnedMark = OptionalLong.of(mark);
    return publication.returnedMark();
  }
}
