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
  private final Rows pageRows = new Rows();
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
      int order =
          pageRows.getCount() == 0 ? -1 : pageRows.compareRow(pageRows.getCount() - 1, rows, start);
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
        pageRows.getSeries(pageRows.getCount() - 1),
        Math.addExact(flushedBytes, unflushed.getLength()),
        page);
    rowCount += pageRows.getCount();
    pageRows.clear();
    if (unflushed.getLength() >= FLUSH_BYTES) {
      flushBytes();
    }
  }

  private void addTimes() {
    long minMs = Long.MAX_VALUE;
    long maxMs = Long.MIN_VALUE;
    for (int row = 0; row < pageRows.getCount(); row++) {
      minSavedMs = Math.min(minSavedMs, pageRows.get(row, Rows.SAVED));
      maxSavedMs = Math.max(maxSavedMs, pageRows.get(row, Rows.SAVED));
      minMs = Math.min(minMs, pageRows.get(row, Rows.TIMESTAMP));
      maxMs = Math.max(maxMs, pageRows.get(row, Rows.TIMESTAMP));
    }
    if (!timestamps.containsRange(minMs, maxMs)) {
      for (int row = 0; row < pageRows.getCount(); row++) {
        timestamps = timestamps.withTime(pageRows.get(row, Rows.TIMESTAMP));
      }
    }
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
