package io.tieline.raft;

import io.tieline.raft.Message.Header;
import java.util.HashMap;
import java.util.Map;

/**
 * Numbers a replica's requests for the round rule of {@link JoinBarrier}. The number increases when
 * a response reveals an unjoined incarnation. A response that echoes the current number therefore
 * answers a request that was sent after every unjoined incarnation seen so far had started.
 */
final class QuorumRound {
  /** The number in a response that counts in no round. */
  static final long NONE = 0;

  private final Map<String, Long> unjoinedIncarnations = new HashMap<>();
  private long number = NONE + 1;

  long getNumber() {
    return number;
  }

  /** Returns whether the response starts a round, so that every member must be asked again. */
  boolean recordResponse(String senderName, Header header) {
    if (header.barrierState() == JoinBarrier.State.JOINED
        || header.incarnation() == Configuration.NO_INCARNATION) {
      return false;
    }
    Long previous = unjoinedIncarnations.put(senderName, header.incarnation());
    if (previous != null && previous == header.incarnation()) {
      return false;
    }
    number++;
    return true;
  }
}
