package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.RowPacker;
import io.tieline.store.Rows;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The readings that move with the state of one source. They keep their saved times. */
final class MovedBatch implements UnsealedBatch {
  static final MovedBatch EMPTY = new MovedBatch(0, 0, 0, new byte[0]);

  private static final int OVERHEAD_BYTES = 64;

  /** The batch that a thread has decoded last, since an index reads one row at a time. */
  private static final class DecodeCache {
    final Rows rows = new Rows();
    @Nullable MovedBatch batch;
  }

  private static final ThreadLocal<DecodeCache> DECODE_CACHE =
      ThreadLocal.withInitial(DecodeCache::new);

  private final long series;
  private final int rowCount;
  private final long maxSavedMs;
  private final byte[] pages;

  private MovedBatch(long series, int rowCount, long maxSavedMs, byte[] pages) {
    this.series = series;
    this.rowCount = rowCount;
    this.maxSavedMs = maxSavedMs;
    this.pages = pages;
  }

  /** Encodes the sorted {@code rows} of one series. */
  static MovedBatch create(RowPacker packer, Rows rows) {
    int count = rows.getCount();
    return count == 0
        ? EMPTY
        : new MovedBatch(
            0, count, rows.get(count - 1, Rows.SAVED), packer.packRows(rows, 0, count));
  }

  long getSeries() {
    return series;
  }

  MovedBatch withSeries(long newSeries) {
    return new MovedBatch(newSeries, rowCount, maxSavedMs, pages);
  }

  @Override
  public int getReadingCount() {
    return rowCount;
  }

  @Override
  public int getByteCount() {
    return OVERHEAD_BYTES + pages.length;
  }

  @Override
  public long getSavedMs() {
    return maxSavedMs;
  }

  @Override
  public int getPositionCount() {
    return rowCount;
  }

  @Override
  public long[] listSeries() {
    long[] result = new long[rowCount];
    Arrays.fill(result, series);
    return result;
  }

  @Override
  public long[] listTimestamps() {
    return listColumn(Rows.TIMESTAMP);
  }

  @Override
  public long[] listSequences() {
    return listColumn(ReadingColumns.SEQUENCE);
  }

  private long[] listColumn(int column) {
    Rows rows = decodeRows();
    long[] values = new long[rowCount];
    Arrays.setAll(values, row -> rows.get(row, column));
    return values;
  }

  @Override
  public void readRows(int start, int end, Rows output) {
    output.addRows(decodeRows(), start, end);
  }

  private Rows decodeRows() {
    DecodeCache cache = DECODE_CACHE.get();
    if (cache.batch != this) {
      RowPacker.unpackRows(pages, cache.rows.clear());
      for (int row = 0; row < rowCount; row++) {
        cache.rows.setSeries(row, series);
      }
      cache.batch = this;
    }
    return cache.rows;
  }

  WireWriter write(WireWriter output) {
    return MovedSeries.writeSeries(output, series)
        .writeVarLong(rowCount)
        .writeVarLong(maxSavedMs)
        .writeBytes(pages);
  }

  static MovedBatch read(WireReader input) {
    return new MovedBatch(
        MovedSeries.readSeries(input), input.readVarInt(), input.readVarLong(), input.readBytes());
  }
}
