package io.tieline.store;

import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.disk.StorageException;
import org.jspecify.annotations.Nullable;

/**
 * Reads one segment on one thread, with blocking operations. It verifies the checksum of all that
 * it reads, and every method throws {@link CorruptSegmentException} otherwise. It keeps no file
 * open.
 */
public final class SegmentReader {
  /** The column mask that selects every column. */
  public static final long ALL_COLUMNS = -1;

  /** Opening the file costs as much as copying several pages. */
  private static final int READ_AHEAD_BYTES = 64 << 10;

  private static final int MAX_SEQUENTIAL_STEP = 2;

  private final FileOperations files;
  private final String fileName;
  private final PageIndex index;
  private final @Nullable PageCache cache;
  private byte[] buffer = new byte[0];

  /** Unverified bytes of the file, from {@link #readAheadStart} up to {@link #readAheadEnd}. */
  private byte[] readAheadBytes = new byte[0];

  private int readAheadStart;
  private int readAheadEnd;
  private @Nullable PageDecoder decoder;
  private int decodedPage;

  public SegmentReader(FileOperations files, String fileName) {
    this(files, fileName, readIndex(files, fileName), null);
  }

  SegmentReader(FileOperations files, String fileName, PageIndex index, @Nullable PageCache cache) {
    this.cache = cache;
    this.files = files;
    this.fileName = fileName;
    this.index = index;
  }

  static PageIndex readIndex(FileOperations files, String fileName) {
    try {
      return new PageIndex(
          fileName,
          files.getFileLength(fileName),
          (position, length) -> readRange(files, fileName, position, new byte[length], length));
    } catch (StorageException exception) {
      throw new CorruptSegmentException(fileName, String.valueOf(exception.getCause()));
    }
  }

  /**
   * Reads into {@code destination}, and returns it. A read error affects only this segment, not the
   * node.
   */
  public static byte[] readRange(
      FileOperations files, String fileName, long position, byte[] destination, int length) {
    try {
      if (files.readRange(fileName, position, destination, length)) {
        return destination;
      }
    } catch (StorageException exception) {
      throw new CorruptSegmentException(fileName, String.valueOf(exception.getCause()));
    }
    throw new CorruptSegmentException(
        fileName, "it lacks " + length + " bytes at offset " + position);
  }

  /** Verifies every page. */
  public void verifyPages() {
    for (int page = 0; page < index.getPageCount(); page++) {
      readPage(page);
    }
  }

  /**
   * Returns the series of the row at about {@code fraction} of the file's pages, which is from 0 to
   * below 1.
   */
  public long findSeriesAt(double fraction) {
    double offset = fraction * index.getStartOffset(index.getPageCount());
    int page = 0;
    while (page + 1 < index.getPageCount() && index.getStartOffset(page + 1) <= offset) {
      page++;
    }
    Rows rows = new Rows();
    readPage(page).decodeAllRows(rows);
    int pageStart = index.getStartOffset(page);
    double pageFraction = (offset - pageStart) / (index.getStartOffset(page + 1) - pageStart);
    return rows.getSeries(
        Math.clamp((long) (pageFraction * rows.getCount()), 0, rows.getCount() - 1));
  }

  public RowSource openAllRows() {
    return new RowSource() {
      private int page;

      @Override
      public boolean readRows(Rows output) {
        if (page == index.getPageCount()) {
          return false;
        }
        readPage(page++).decodeAllRows(output);
        return true;
      }
    };
  }

  /**
   * Returns the rows of one series. Successive series in ascending order share the reads of pages.
   */
  public RowSource openSeries(long series) {
    return openSeries(series, RowSelector.ALL);
  }

  /**
   * Returns the rows with the timestamp, the sequence and the columns whose bits are set in {@code
   * columnMask}. Any other column is absent. Bit 63 also stands for all later columns.
   */
  public RowSource openSeries(long series, long columnMask) {
    return openSeries(series, RowSelector.ALL, columnMask);
  }

  /** Returns only the rows that {@code selector} accepts. */
  public RowSource openSeries(long series, RowSelector selector) {
    return openSeries(series, selector, ALL_COLUMNS);
  }

  private RowSource openSeries(long series, RowSelector selector, long columnMask) {
    return new RowSource() {
      private int page = index.findFirstPage(series);

      @Override
      public boolean readRows(Rows output) {
        int startCount = output.getCount();
        while (page < index.getPageCount() && output.getCount() == startCount) {
          readPage(page).decodeSeries(series, selector, columnMask, output);
          page = index.getLastSeries(page) == series ? page + 1 : index.getPageCount();
        }
        return output.getCount() > startCount;
      }
    };
  }

  /**
   * Returns the rows of each {@code oldSeries[i]} as rows of {@code newSeries[i]}, which must
   * ascend.
   */
  public RowSource extractSeries(long[] oldSeries, long[] newSeries) {
    return new RowSource() {
      private int seriesIndex = -1;
      private RowSource source = rows -> false;

      @Override
      public boolean readRows(Rows output) {
        int startCount = output.getCount();
        while (!source.readRows(output)) {
          if (seriesIndex + 1 == oldSeries.length) {
            return false;
          }
          source = openSeries(oldSeries[++seriesIndex]);
        }
        for (int row = startCount; row < output.getCount(); row++) {
          output.setSeries(row, newSeries[seriesIndex]);
        }
        return true;
      }
    };
  }

  private void readPageBytes(int start, int length, boolean isSequential) {
    if (start < readAheadStart || start + length > readAheadEnd) {
      if (!isSequential || length > READ_AHEAD_BYTES) {
        readRange(files, fileName, start, buffer, length);
        return;
      }
      int count = Math.min(READ_AHEAD_BYTES, index.getStartOffset(index.getPageCount()) - start);
      readAheadEnd = 0;
      readAheadBytes =
          readRange(
              files,
              fileName,
              start,
              count > readAheadBytes.length ? new byte[count] : readAheadBytes,
              count);
      readAheadStart = start;
      readAheadEnd = start + count;
    }
    System.arraycopy(readAheadBytes, start - readAheadStart, buffer, 0, length);
  }

  private PageDecoder readPage(int page) {
    if (decoder == null || decodedPage != page) {
      boolean isSequential =
          decoder != null && page > decodedPage && page <= decodedPage + MAX_SEQUENTIAL_STEP;
      decoder = cache == null ? null : cache.findPage(index, page);
      decoder = decoder == null ? loadPage(page, isSequential) : decoder;
      decodedPage = page;
    }
    return decoder;
  }

  private PageDecoder loadPage(int page, boolean isSequential) {
    int length = index.getStartOffset(page + 1) - index.getStartOffset(page);
    if (cache != null || length + PackedArray.PADDING_BYTES > buffer.length) {
      buffer = new byte[length + PackedArray.PADDING_BYTES];
    }
    readPageBytes(index.getStartOffset(page), length, isSequential);
    if (PageIndex.computeChecksum(buffer, length) != index.getChecksum(page)) {
      throw new CorruptSegmentException(fileName, "page " + page + " fails the checksum");
    }
    PageDecoder loaded = new PageDecoder(buffer, length);
    if (cache != null) {
      cache.addPage(index, page, loaded);
    }
    return loaded;
  }
}
