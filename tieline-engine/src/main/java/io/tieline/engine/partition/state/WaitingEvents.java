package io.tieline.engine.partition.state;

import io.tieline.engine.identity.UndecidedEvents.Cursor;
import io.tieline.engine.identity.Verdict;
import org.agrona.collections.LongHashSet;

/**
 * The events that one owner has logged as {@link Verdict#REBOOT_IN_LOST_RANGE}. Their retries show
 * nothing new, and would keep a source reporting after it has stopped.
 */
final class WaitingEvents {
  /** Beyond this, all are forgotten. Their next retries then hold their sources once more. */
  private static final int MAX_COUNT = 1 << 17;

  private final LongHashSet keyHashes = new LongHashSet();

  /** Returns false if {@code event} has been added before. */
  boolean addEvent(Cursor event) {
    if (keyHashes.size() == MAX_COUNT) {
      keyHashes.clear();
    }
    long hash = event.getSeries();
    for (long value :
        new long[] {event.getGeneration(), event.getOptionalSequence(), event.getTimestampMs()}) {
      hash = (hash ^ hash >>> Integer.SIZE) * 0x9E3779B97F4A7C15L + value;
    }
    return keyHashes.add(hash);
  }
}
