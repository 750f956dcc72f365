package io.tieline.engine.partition.state;

/**
 * Brings rows into the cache before they are used; Java has no prefetch instruction. In a short
 * loop of calls the loads do not depend on each other, so their cache misses overlap.
 */
final class RowLoader {
  /** Never read. Storing it keeps the compiler from removing the loads. */
  long loadedSum;

  /** Reads from each cache line of a range. */
  void loadRange(long[] rows, int start, int end) {
    long sum = 0;
    for (int offset = start; offset < end; offset += 8) {
      sum += rows[offset];
    }
    loadedSum = sum;
  }

  void loadAll(char[] values) {
    long sum = 0;
    for (int index = 0; index < values.length; index += 32) {
      sum += values[index];
    }
    loadedSum = sum;
  }

  /** Reads from each cache line of a row of up to 32 values. */
  void loadRow(long[] rows, int offset, int length) {
    int last = offset + length - 1;
    loadedSum +=
        rows[offset]
            + rows[Math.min(last, offset + 8)]
            + rows[Math.min(last, offset + 16)]
            + rows[Math.min(last, offset + 24)]
            + rows[last];
  }
}
