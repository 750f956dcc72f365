package io.tieline.engine.identity;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * Records of one length that only some sources have, by handle. A bit in the source's flags says
 * whether its record is valid. Memory is allocated in pages, at their first use.
 */
final class RecordTable {
  private static final int PAGE_SHIFT = 8;
  private static final int PAGE_RECORD_COUNT = 1 << PAGE_SHIFT;

  final long flag;
  private final int length;

  /** The values from this index on are owner times. */
  private final int firstTimeIndex;

  private long[][] pages = new long[0][];

  RecordTable(long flag, int length, int firstTimeIndex) {
    this.flag = flag;
    this.length = length;
    this.firstTimeIndex = firstTimeIndex;
  }

  long[] getPage(int handle) {
    int pageIndex = handle >> PAGE_SHIFT;
    if (pageIndex >= pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageIndex + 1);
    }
    if (pages[pageIndex] == null) {
      pages[pageIndex] = new long[PAGE_RECORD_COUNT * length];
    }
    return pages[pageIndex];
  }

  /** Returns the present records, for a section of {@code output}. */
  RecordTable freezePages(WireWriter output) {
    RecordTable frozen = new RecordTable(flag, length, firstTimeIndex);
    frozen.pages =
        Arrays.stream(pages)
            .map(page -> page == null ? null : output.freezeValues(page, page.length))
            .toArray(long[][]::new);
    return frozen;
  }

  int getOffset(int handle) {
    return (handle & (PAGE_RECORD_COUNT - 1)) * length;
  }

  long getValue(int handle, int index) {
    return getPage(handle)[getOffset(handle) + index];
  }

  /** Loads both ends of a valid record into the cache, and returns a value that depends on them. */
  long loadRecord(int handle) {
    long[] page = pages[handle >> PAGE_SHIFT];
    return page[getOffset(handle)] + page[getOffset(handle) + length - 1];
  }

  void setValue(int handle, int index, long value) {
    getPage(handle)[getOffset(handle) + index] = value;
  }

  /** Returns the base of a first record, whose owner times are relative to {@code originMs}. */
  long[] createBase(long originMs) {
    long[] base = new long[length];
    Arrays.fill(base, firstTimeIndex, length, originMs);
    return base;
  }

  /** Writes the differences between a record and {@code base}, which then becomes that record. */
  void writeRecord(int handle, long[] base, WireWriter output) {
    for (int index = 0; index < length; index++) {
      long value = getValue(handle, index);
      output.writeSignedVarLong(value - base[index]);
      base[index] = value;
    }
  }

  void readRecord(int handle, long[] base, WireReader input) {
    for (int index = 0; index < length; index++) {
      base[index] += input.readSignedVarLong();
      setValue(handle, index, base[index]);
    }
  }

  long countMinHeapBytes() {
    return Arrays.stream(pages).filter(page -> page != null).count()
        * PAGE_RECORD_COUNT
        * length
        * Long.BYTES;
  }
}
