package io.tieline.connectors;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells a running process that competes for an MQTT session from one that has ended. A broker can
 * restore the marks of either, but only the first publishes newer ones between two connections.
 */
final class DisplacementDetector {
  private record NewestMark(long mark, int connectionNumber) {}

  private final Map<Long, NewestMark> marksBySenderId = new HashMap<>();

  /** Returns whether {@code mark} shows that the process {@code senderId} is running. */
  boolean recordMark(long senderId, long mark, int connectionNumber) {
    NewestMark former = marksBySenderId.get(senderId);
    if (former != null && mark <= former.mark()) {
      return false;
    }
    marksBySenderId.put(senderId, new NewestMark(mark, connectionNumber));
    return former != null && former.connectionNumber() < connectionNumber;
  }
}
