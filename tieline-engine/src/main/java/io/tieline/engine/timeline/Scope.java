package io.tieline.engine.timeline;

import io.tieline.engine.recording.EventRows;
import io.tieline.store.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The actors that a read selects: a view and the views below it, with their sources.
 *
 * @param keys sorted; empty selects every actor. Besides the views' keys it has those of sources
 *     that have moved into them, and the complements of those that have left them
 * @param unreachableSites their views may be missing from {@code keys}, so they must not be read
 */
@SuppressWarnings("ArrayRecordComponent")
record Scope(long[] keys, long digest, List<String> unreachableSites) {
  static final Scope ALL = create(LongStream.empty(), List.of());

  static Scope create(LongStream keys, List<String> unreachableSites) {
    long[] sorted = keys.sorted().toArray();
    int count = 0;
    long digest = 0;
    for (long key : sorted) {
      if (count == 0 || key != sorted[count - 1]) {
        sorted[count++] = key;
        digest = Long.rotateLeft(digest, 29) * 0x9e3779b97f4a7c15L + key;
      }
    }
    return new Scope(Arrays.copyOf(sorted, count), digest, unreachableSites);
  }

  Scope addKeys(LongStream addedKeys) {
    return create(LongStream.concat(Arrays.stream(keys), addedKeys), unreachableSites);
  }

  boolean isAll() {
    return keys.length == 0;
  }

  boolean containsKey(long key) {
    return isAll() || Arrays.binarySearch(keys, key) >= 0;
  }

  boolean containsEvent(Rows rows, int row) {
    long actorKey = rows.get(row, EventRows.ACTOR_KEY);
    return containsKey(actorKey)
        || (containsKey(rows.get(row, EventRows.PARENT_KEY)) && !containsKey(~actorKey));
  }
}
