package io.tieline.engine.history;

import static java.util.Objects.requireNonNull;

import io.tieline.store.PackedSet;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/**
 * The keys of one series in some segments. A segment never changes, so they stay valid: a reading
 * that they lack is in none of those segments.
 */
final class SeriesKeys {
  /** What is kept of each reading. Two readings may share a key of any kind. */
  enum Kind {
    TIMESTAMP,
    SEQUENCE,
    /** A hash of the reading's key and values, for a source that repeats its keys. */
    CONTENT;

    private static final long HASH_FACTOR = 0x9e3779b97f4a7c15L;
    private static final int HASH_BITS = 48;

    long computeKey(Rows rows, int row) {
      long timestampMs = rows.get(row, ReadingColumns.TIMESTAMP);
      long sequence = rows.get(row, ReadingColumns.SEQUENCE);
      long key =
          (rows.get(row, ReadingColumns.GENERATION) << Integer.SIZE)
              + (sequence == Rows.ABSENT ? timestampMs : sequence);
      if (this != CONTENT) {
        return this == TIMESTAMP ? timestampMs : key;
      }
      for (int column = ReadingColumns.FIRST_FIELD; column < rows.getColumnCount(); column++) {
        // The hash must not depend on the table's width.
        if (rows.get(row, column) != Rows.ABSENT) {
          key = Long.rotateLeft((key + column) * HASH_FACTOR, 29) + rows.get(row, column);
        }
      }
      return key * HASH_FACTOR >>> (Long.SIZE - HASH_BITS);
    }
  }

  private static final int OVERHEAD_BYTES = 512;

  private final Map<Kind, PackedSet> sets = new EnumMap<>(Kind.class);
  private final LongHashSet segmentIds = new LongHashSet();
  long lastUseNs;

  SeriesKeys(Set<Kind> kinds) {
    kinds.forEach(kind -> sets.put(kind, new PackedSet()));
  }

  Set<Kind> getKinds() {
    return sets.keySet();
  }

  boolean coversSegment(Segment segment) {
    return segmentIds.contains(segment.id());
  }

  int getSegmentCount() {
    return segmentIds.size();
  }

  /** {@code source} must deliver every reading of the series in {@code segment}. */
  void addSegment(Segment segment, RowSource source, Rows buffer) {
    Map<Kind, LongArrayList> keys = new EnumMap<>(Kind.class);
    while (source.readRows(buffer.clear())) {
      for (Kind kind : sets.keySet()) {
        LongArrayList list = keys.computeIfAbsent(kind, key -> new LongArrayList());
        for (int row = 0; row < buffer.getCount(); row++) {
          list.addLong(kind.computeKey(buffer, row));
        }
      }
    }
    keys.forEach((kind, list) -> requireNonNull(sets.get(kind)).addValues(list.toLongArray()));
    segmentIds.add(segment.id());
  }

  /** Returns false if no reading in the covered segments has the row's key of {@code kind}. */
  boolean mayContainKey(Kind kind, Rows rows, int row) {
    PackedSet set = sets.get(kind);
    long key = kind.computeKey(rows, row);
    return set == null || set.findCeiling(key) == key;
  }

  /** Returns the lowest timestamp from {@code fromMs} on, or {@link Long#MAX_VALUE}. */
  long findTimestampMs(long fromMs) {
    return requireNonNull(sets.get(Kind.TIMESTAMP)).findCeiling(fromMs);
  }

  long countBytes() {
    long byteCount = OVERHEAD_BYTES + (long) Long.BYTES * segmentIds.capacity();
    for (PackedSet set : sets.values()) {
      byteCount += set.countBytes();
    }
    return byteCount;
  }
}
