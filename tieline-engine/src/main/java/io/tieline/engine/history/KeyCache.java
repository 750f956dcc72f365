package io.tieline.engine.history;

import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SeriesKeys} of the series for which a node has recently searched segments without a
 * match. Further new readings of such a series read each segment once in all, in whichever order
 * they arrive. It belongs to the search thread.
 *
 * <p>A full cache adds nothing until entries expire. Backfill visits its sources in turn, so
 * evicting the least recently used one would evict each just before its next use.
 */
final class KeyCache {
  private static final long IDLE_TIMEOUT_NS = 120_000_000_000L;

  private record Key(long historyId, long series) {}

  private final long maxBytes;
  private final SequencedMap<Key, SeriesKeys> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long byteCount;

  KeyCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** The entries of one history, for a search that started at {@code nowNs}. */
  final class View {
    private final long historyId;
    private final long nowNs;

    View(long historyId, long nowNs) {
      this.historyId = historyId;
      this.nowNs = nowNs;
    }

    void removeIdleEntries() {
      while (!entries.isEmpty()
          && nowNs - entries.firstEntry().getValue().lastUseNs > IDLE_TIMEOUT_NS) {
        byteCount -= entries.pollFirstEntry().getValue().countBytes();
      }
    }

    @Nullable SeriesKeys findKeys(long series) {
      SeriesKeys keys = entries.get(new Key(historyId, series));
      if (keys != null) {
        keys.lastUseNs = nowNs;
      }
      return keys;
    }

    /** Gives the series an empty entry, unless it has one with {@code kinds}, which it extends. */
    void admitSeries(long series, Set<SeriesKeys.Kind> kinds) {
      SeriesKeys former = findKeys(series);
      if (byteCount >= maxBytes || (former != null && former.getKinds().containsAll(kinds))) {
        return;
      }
      if (former != null) {
        kinds.addAll(former.getKinds());
        byteCount -= former.countBytes();
      }
      SeriesKeys keys = new SeriesKeys(kinds);
      keys.lastUseNs = nowNs;
      entries.put(new Key(historyId, series), keys);
      byteCount += keys.countBytes();
    }

    /** Returns false, and reads nothing, if the cache is full or the series has no entry. */
    boolean addSegment(long series, Segment segment, RowSource source, Rows buffer) {
      SeriesKeys keys = findKeys(series);
      if (keys == null || byteCount >= maxBytes || keys.coversSegment(segment)) {
        return false;
      }
      long formerBytes = keys.countBytes();
      keys.addSegment(segment, source, buffer);
      byteCount += keys.countBytes() - formerBytes;
      return true;
    }
  }
}
