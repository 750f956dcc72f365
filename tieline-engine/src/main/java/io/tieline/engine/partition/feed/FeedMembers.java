package io.tieline.engine.partition.feed;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * The sources of each feed as doubly linked lists, so that a change of one feed reads only its own
 * sources. This index is derived from the sources' metadata, and is not stored.
 */
public final class FeedMembers {
  private static final int NONE = -1;
  private static final int NEXT = 0;
  private static final int PREVIOUS = 1;

  /** The first handle of each feed's list, by feed id. */
  private int[] heads = new int[0];

  /** The two neighbors of each source in its list. */
  private int[] links = new int[0];

  private int expectedSourceCount;

  public void addSource(int feedId, int handle) {
    heads = ensureLength(heads, feedId + 1);
    links = ensureLength(links, 2 * Math.max(handle + 1, expectedSourceCount));
    int next = heads[feedId];
    links[2 * handle + NEXT] = next;
    links[2 * handle + PREVIOUS] = NONE;
    if (next != NONE) {
      links[2 * next + PREVIOUS] = handle;
    }
    heads[feedId] = handle;
  }

  void removeSource(int feedId, int handle) {
    int next = links[2 * handle + NEXT];
    int previous = links[2 * handle + PREVIOUS];
    if (previous == NONE) {
      heads[feedId] = next;
    } else {
      links[2 * previous + NEXT] = next;
    }
    if (next != NONE) {
      links[2 * next + PREVIOUS] = previous;
    }
  }

  /**
   * Returns the handles in ascending order, because the order of a list differs between replicas.
   */
  public int[] listSources(int feedId) {
    IntArrayList handles = new IntArrayList();
    for (int handle = heads[feedId]; handle != NONE; handle = links[2 * handle + NEXT]) {
      handles.addInt(handle);
    }
    int[] sortedHandles = handles.toIntArray();
    Arrays.sort(sortedHandles);
    return sortedHandles;
  }

  /** Empties every list, and lets the links of {@code sourceCount} sources be allocated at once. */
  public void clear(int sourceCount) {
    expectedSourceCount = sourceCount;
    Arrays.fill(heads, NONE);
  }

  private static int[] ensureLength(int[] array, int length) {
    if (length <= array.length) {
      return array;
    }
    int[] grown = Arrays.copyOf(array, Math.max(length, array.length + array.length / 8));
    Arrays.fill(grown, array.length, grown.length, NONE);
    return grown;
  }
}
