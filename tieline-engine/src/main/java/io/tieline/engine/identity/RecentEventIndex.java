package io.tieline.engine.identity;

import org.agrona.collections.Hashing;
import org.agrona.collections.Int2IntHashMap;

/**
 * Finds recent events of a backlog in the {@link EventChain} by their keys. Their sources have too
 * many events there for a walk, and a look-up would delay each resent request enough to cause the
 * next resend.
 *
 * <p>A result is only a candidate, since it is found by a hash. The index has the last {@link
 * #GENERATION_EVENT_COUNT} events, and at most as many again.
 */
final class RecentEventIndex {
  private static final int GENERATION_EVENT_COUNT = 1 << 15;

  /** Keeps the distances within an {@code int}. */
  private static final long MAX_DISTANCE = 1 << 30;

  private static final int MISSING = -1;

  /** The distances of events from {@code firstPosition}, by hash. */
  private record Generation(long firstPosition, Int2IntHashMap distances) {
    Generation(long firstPosition) {
      this(firstPosition, new Int2IntHashMap(MISSING));
    }

    long findPosition(int hash) {
      int distance = distances.get(hash);
      return distance == MISSING ? 0 : firstPosition + distance;
    }
  }

  private Generation current = new Generation(0);
  private Generation previous = new Generation(0);

  /** {@code key} is from {@link KeyGap#encodeKey}. Positions must ascend. */
  void addEvent(int handle, long key, long position) {
    if (current.distances.size() >= GENERATION_EVENT_COUNT
        || position - current.firstPosition >= MAX_DISTANCE) {
      previous = current;
      current = new Generation(position);
    }
    current.distances.put(computeHash(handle, key), (int) (position - current.firstPosition));
  }

  /** Returns 0 if there is no candidate. */
  long findPosition(int handle, long key) {
    int hash = computeHash(handle, key);
    long position = current.findPosition(hash);
    return position != 0 ? position : previous.findPosition(hash);
  }

  /** The result is not {@link #MISSING}, which the map reserves. */
  private static int computeHash(int handle, long key) {
    return Hashing.hash(key + handle * 0x9E3779B97F4A7C15L) & Integer.MAX_VALUE;
  }
}
