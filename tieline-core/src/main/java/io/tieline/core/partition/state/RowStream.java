package io.tieline.core.partition.state;

/**
 * Brings the rows of a dense, sorted batch into the cache while earlier events are applied.
 *
 * <p>Java has no prefetch instruction, and the processor prefetches only for regular accesses. So
 * each event reads the next few cache lines of one sequential stream, which runs a stage ahead.
 * Those reads do not stall, whereas reading a stage's rows all at once waits for the memory.
 */
final class RowStream {
  private static final int LINE_LENGTH = 8;
  private static final int READS_PER_EVENT = 4;

  /**
   * A stage is dense if it has an event for at least one in this many of the rows that it spans.
   */
  private static final int MAX_ROWS_PER_EVENT = 5;

  private static final int MARGIN_LENGTH = 512;

  private final SourceTable sources;
  private long[] rows = new long[1];
  private int offset;
  private int step;

  /** Never read. Storing it keeps the compiler from removing the loads. */
  long loadedSum;

  RowStream(SourceTable sources) {
    this.sources = sources;
  }

  /** Returns whether the stage is dense, and then loads those of its rows that are missing. */
  boolean startStage(long[] handles, int count) {
    long first = handles[0];
    long last = handles[count - 1];
    step = 0;
    if (first < 0
        || first >= last
        || last >= sources.getCount()
        || last - first >= MAX_ROWS_PER_EVENT * count) {
      return false;
    }
    rows = sources.rows;
    int start = (int) first * sources.stride;
    int end = (int) last * sources.stride;
    int span = end - start;
    int position = offset >= start && offset - end < 16L * (span + MARGIN_LENGTH) ? offset : start;
    long sum = 0;
    for (int limit = Math.min(rows.length - LINE_LENGTH, end + MARGIN_LENGTH);
        position < limit;
        position += LINE_LENGTH) {
      sum += rows[position];
    }
    loadedSum = sum;
    offset = Math.min(position, rows.length - 1);
    long target = Math.min(rows.length - 1, (long) end + span + 2 * MARGIN_LENGTH);
    step = Math.clamp((target - offset) / ((long) READS_PER_EVENT * count), 0, LINE_LENGTH);
    return true;
  }

  /** Call this at most once per event of the stage. */
  void advance() {
    loadedSum =
        rows[offset] + rows[offset + step] + rows[offset + 2 * step] + rows[offset + 3 * step];
    offset += READS_PER_EVENT * step;
  }
}
