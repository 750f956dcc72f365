package io.tieline.store;

import io.tieline.runtime.wire.WireWriter;
import java.util.zip.CRC32C;

/**
 * Encodes sorted rows as a segment, page by page. Equal rows are stored once, so the bytes depend
 * only on the set of rows.
 */
public final class SegmentWriter {
  private static final int FLUSH_BYTES = 256 << 10;

  /** Receives the file's bytes in order. They are valid only during the call. */
  @FunctionalInterface
  public interface Sink {
    void writeChunk(int position, byte[] bytes, int length);
  }

  private final Sink sink;
  private final PageColumns pageRows = new PageColumns();
  private final Rows lastRow = new Rows();
  private final PageEncoder encoder = new PageEncoder();
  private final WireWriter page = new WireWriter();
  private final WireWriter index = new WireWriter();
  private final WireWriter unflushed = new WireWriter();
  private final CRC32C checksum = new CRC32C();
  private int flushedBytes;
  private long rowCount;
  private long minSavedMs = Long.MAX_VALUE;
  private long maxSavedMs;
  private TimeRanges timestamps = TimeRanges.EMPTY;

  private SegmentWriter(Sink sink) {
    this.sink = sink;
  }

  /** Writes all rows of {@code source}, and returns the descriptor. */
  public static Segment writeSegment(Segment.Origin origin, long id, RowSource source, Sink sink) {
    SegmentWriter writer = new SegmentWriter(sink);
    for (Rows rows = new Rows(); source.readRows(rows.clear()); ) {
      writer.addRows(rows);
    }
    return writer.finishSegment(origin, id);
  }

  private void addRows(Rows rows) {
    for (int start = 0; start < rows.getCount(); ) {
      int order = lastRow.getCount() == 0 ? -1 : lastRow.compareRow(0, rows, start);
      if (order > 0) {
        throw new IllegalArgumentException(
            "a row of series " + rows.getSeries(start) + " is out of order");
      }
      int end = start + 1;
      if (order < 0) {
        if (pageRows.getCount() == PageFormat.MAX_ROW_COUNT) {
          finishPage();
        }
        int limit =
            Math.min(rows.getCount(), start + PageFormat.MAX_ROW_COUNT - pageRows.getCount());
        end = rows.findUnorderedRow(end, limit);
        pageRows.addRows(rows, start, end);
        lastRow.clear().addRows(rows, end - 1, end);
      }
      start = end;
    }
  }

  private void finishPage() {
    addTimes();
    encoder.encodePage(pageRows, page.reset());
    unflushed.writeRaw(page.toBuffer());
    PageIndex.writeEntry(
        index,
        pageRows.series[pageRows.getCount() - 1],
        Math.addExact(flushedBytes, unflushed.getLength()),
        page);
    rowCount += pageRows.getCount();
    pageRows.clear();
    if (unflushed.getLength() >= FLUSH_BYTES) {
      flushBytes();
    }
  }

  private void addTimes() {
    long[] savedTimesMs = pageRows.getColumn(Rows.SAVED);
    long[] timestampsMs = pageRows.getColumn(Rows.TIMESTAMP);
    int count = pageRows.getCount();
    minSavedMs = Math.min(minSavedMs, findMinimum(savedTimesMs, count));
    maxSavedMs = Math.max(maxSavedMs, findMaximum(savedTimesMs, count));
    if (!timestamps.containsRange(
        findMinimum(timestampsMs, count), findMaximum(timestampsMs, count))) {
      for (int row = 0; row < count; row++) {
        timestamps = timestamps.withTime(timestampsMs[row]);
      }
    }
  }

  private static long findMinimum(long[] values, int count) {
    long minimum = Long.MAX_VALUE;
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, values[index]);
    }
    return minimum;
  }

  private static long findMaximum(long[] values, int count) {
    long maximum = Long.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      maximum = Math.max(maximum, values[index]);
    }
    return maximum;
  }

  private void flushBytes() {
    checksum.update(unflushed.toBuffer());
    sink.writeChunk(flushedBytes, unflushed.getArray(), unflushed.getLength());
    flushedBytes = Math.addExact(flushedBytes, unflushed.getLength());
    unflushed.reset();
  }

  private Segment finishSegment(Segment.Origin origin, long id) {
    if (pageRows.getCount() > 0) {
      finishPage();
    }
    unflushed.writeRaw(PageIndex.writeTrailer(index).toBuffer());
    flushBytes();
    // The timestamp of a deleted range is its upper bound.
    return new Segment(
        origin.groupId(),
        id,
        origin.kind(),
        origin.level(),
        origin.firstBatch(),
        origin.lastBatch(),
        rowCount,
        flushedBytes,
        (int) checksum.getValue(),
        Math.min(minSavedMs, maxSavedMs),
        maxSavedMs,
        origin.kind() == Segment.Kind.ROWS
            ? timestamps
            : TimeRanges.createUpTo(timestamps.getMaxMs()),
        false);
  }
}
