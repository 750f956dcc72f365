package io.tieline.engine.ingest;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The writer ids of a bounded sample of one feed's sources. The hash of its handle selects a
 * source, so a sampled source has every writer since {@link #startNs}.
 */
final class WriterSample {
  static final long NEVER = Long.MAX_VALUE;

  private static final int MAX_SOURCE_COUNT = 512;

  private static final class Source {
    final Set<Integer> writerIds = new HashSet<>();

    /** The time of its first write after the warm-up. */
    long firstWriteNs = NEVER;
  }

  final long startNs;

  /** Whether some token was so old that its reply may have been late. */
  boolean hasOldToken;

  private final Int2ObjectHashMap<Source> sourcesByHandle = new Int2ObjectHashMap<>();
  private long firstWriteNs = NEVER;

  /** The bits that are 0 in the hash of each sampled handle. */
  private int hashMask;

  WriterSample(long startNs) {
    this.startNs = startNs;
  }

  /** Returns the time of the first write after the warm-up, or {@link #NEVER}. */
  long getFirstWriteNs() {
    return firstWriteNs;
  }

  /** {@code inWarmUp} is true if the write can repeat one from before {@link #startNs}. */
  void recordWrite(int handle, int writerId, boolean inWarmUp, long nowNs) {
    if (!isSampled(handle)) {
      return;
    }
    Source source = sourcesByHandle.computeIfAbsent(handle, _ -> new Source());
    source.writerIds.add(writerId);
    if (!inWarmUp) {
      source.firstWriteNs = Math.min(source.firstWriteNs, nowNs);
      firstWriteNs = Math.min(firstWriteNs, nowNs);
    }
    while (sourcesByHandle.size() > MAX_SOURCE_COUNT) {
      hashMask = hashMask << 1 | 1;
      sourcesByHandle.keySet().removeIf(sampledHandle -> !isSampled(sampledHandle));
    }
  }

  private boolean isSampled(int handle) {
    return (Hashing.hash(handle) & hashMask) == 0;
  }

  /**
   * Returns whether at least half of the sources have several writers. One with a single writer
   * counts only if it was written between the warm-up and {@code endNs}.
   */
  boolean hasMostlySharedSources(long endNs) {
    int balance = 0;
    for (Source source : sourcesByHandle.values()) {
      if (source.writerIds.size() > 1) {
        balance++;
      } else if (source.firstWriteNs <= endNs) {
        balance--;
      }
    }
    return balance >= 0;
  }

  /** Returns the lowest writer id that shared sources connect to {@code writerId}. */
  int findProcessId(int writerId) {
    Set<Integer> connectedIds = new HashSet<>(Set.of(writerId));
    for (boolean changed = true; changed; ) {
      changed = false;
      for (Source source : sourcesByHandle.values()) {
        if (!Collections.disjoint(connectedIds, source.writerIds)) {
          changed |= connectedIds.addAll(source.writerIds);
        }
      }
    }
    return Collections.min(connectedIds);
  }
}
