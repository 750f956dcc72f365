package io.tieline.formats;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps parsed events under consecutive tags until they have a result. One thread adds them.
 * Another removes each, after receiving its tag through a writer.
 */
public final class TagTable<T> {
  private static final int CHUNK_LENGTH = 256;

  private static final class Chunk<T> {
    final List<@Nullable T> events = new ArrayList<>(Collections.nCopies(CHUNK_LENGTH, null));
    int removedCount;
  }

  private final Map<Long, Chunk<T>> chunks = new ConcurrentHashMap<>();
  private Chunk<T> lastChunk = new Chunk<>();
  private long nextTag;

  /** Returns the event's tag. */
  public long addEvent(T event) {
    if (nextTag % CHUNK_LENGTH == 0) {
      lastChunk = new Chunk<>();
      chunks.put(nextTag / CHUNK_LENGTH, lastChunk);
    }
    lastChunk.events.set((int) (nextTag % CHUNK_LENGTH), event);
    return nextTag++;
  }

  /** Only the removing thread may call this. */
  public T getEvent(long tag) {
    Chunk<T> chunk = Objects.requireNonNull(chunks.get(tag / CHUNK_LENGTH));
    return Objects.requireNonNull(chunk.events.get((int) (tag % CHUNK_LENGTH)));
  }

  public T removeEvent(long tag) {
    Chunk<T> chunk = Objects.requireNonNull(chunks.get(tag / CHUNK_LENGTH));
    if (++chunk.removedCount == CHUNK_LENGTH) {
      chunks.remove(tag / CHUNK_LENGTH);
    }
    return Objects.requireNonNull(chunk.events.set((int) (tag % CHUNK_LENGTH), null));
  }

  /**
   * Returns about how many events were added after the oldest remaining one. Only the adding thread
   * may call it.
   */
  public long countEventsSinceOldest() {
    return nextTag
        - chunks.keySet().stream().mapToLong(key -> key * CHUNK_LENGTH).min().orElse(nextTag);
  }
}
