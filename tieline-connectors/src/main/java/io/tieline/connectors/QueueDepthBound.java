package io.tieline.connectors;

import java.util.ArrayDeque;

/**
 * An upper bound on the depth of a session's queue at an MQTT broker, which drops messages from a
 * full queue without notice.
 *
 * <p>The broker gets a mark after every acknowledgement that the source sent before it. From then
 * until it gets the next mark, the queue holds at most the messages that arrive before that next
 * mark, minus those acknowledged ones.
 *
 * <p>If the broker drops the newest message, the bound reaches the limit before a later mark
 * returns. If it drops the oldest, the bound does so once the queue has drained, and until then
 * only a dropped mark is a sign.
 */
final class QueueDepthBound {
  /** A mark that returns after this many later ones were published is ignored. */
  private static final int MAX_PENDING_MARK_COUNT = 1_024;

  private record Publication(long mark, long acknowledgedCount) {}

  private final ArrayDeque<Publication> publications = new ArrayDeque<>();
  private long receivedCount;

  /** The messages of earlier connections. The broker sends the unacknowledged ones again. */
  private long formerConnectionsCount;

  /** The messages that were acknowledged before the last returned mark was published. */
  private long dequeuedCount;

  void startConnection() {
    formerConnectionsCount = receivedCount;
    publications.clear();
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
    publications.add(new Publication(mark, formerConnectionsCount + acknowledgedCount));
  }

  /**
   * Records the return of {@code mark}, and returns whether this connection has lost an earlier
   * one.
   */
  boolean recordReturn(long mark) {
    boolean markLost = false;
    while (!publications.isEmpty() && publications.element().mark() <= mark) {
      Publication publication = publications.remove();
      markLost |= publication.mark() < mark;
      dequeuedCount = publication.acknowledgedCount();
    }
    return markLost;
  }
}
