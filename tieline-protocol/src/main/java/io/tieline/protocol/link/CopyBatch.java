package io.tieline.protocol.link;

import org.jspecify.annotations.Nullable;

/**
 * Copies that are about to be updated. Updating one misses the processor's cache on the copy, its
 * rows and its first link, one after the other. Reading these for a whole batch first lets the
 * misses overlap; see journal/links.md.
 */
final class CopyBatch {
  static final int CAPACITY = 32;

  private static final int LONGS_PER_CACHE_LINE = 8;

  private final @Nullable Copy[] copies = new Copy[CAPACITY];
  private int size;

  /** Keeps the compiler from removing the reads. */
  long checksum;

  int getSize() {
    return size;
  }

  @Nullable Copy getCopy(int index) {
    return copies[index];
  }

  /** Adds a copy, which may be missing, without reading it. Returns whether the batch is full. */
  boolean addCopy(@Nullable Copy copy) {
    copies[size++] = copy;
    return size == CAPACITY;
  }

  void prefetchCopies() {
    long sum = 0;
    for (int index = 0; index < size; index++) {
      Copy copy = copies[index];
      sum += copy == null ? 0 : copy.version + (copy.tracker == null ? 0 : 1);
    }
    for (int index = 0; index < size; index++) {
      Copy copy = copies[index];
      if (copy != null) {
        PublishedLink link = copy.firstLink;
        sum += copy.row.length + copy.baseRow.length + (link == null ? 0 : link.heldVersion);
      }
    }
    for (int index = 0; index < size; index++) {
      Copy copy = copies[index];
      if (copy != null) {
        sum += readCacheLines(copy.row) + readCacheLines(copy.baseRow);
      }
    }
    checksum += sum;
  }

  private static long readCacheLines(long[] row) {
    int last = row.length - 1;
    return last < 0 ? 0 : row[Math.min(last, LONGS_PER_CACHE_LINE - 1)] + row[last];
  }

  void clear() {
    size = 0;
  }
}
